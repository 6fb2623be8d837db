# The runs behind version 0.2's figures

Two fresh 32-core Zen 3 VMs each worked through a queue of runs, two to four at a time, with the versions interleaved. Steal time was at most 0.1% in every run. No run broke a rule, and none is left out.
The first tokens of `private` and `full-pool` were compared with those of `peak` on the same seed. The branch `release-timing` has the queue.

| p99 speed-up | target | measured | 5c974819 |
|---|---|---|---|
| `peak`, peers | 1.40 | 1.41, 1.38, 1.38: missed | 1.31 |
| `peak`, own drafts | 1.25 | 1.27, 1.26, 1.27 | 1.08 |
| 10% private, the default | 1.35 | 1.25, 1.37: not shown | 1.20 |
| `full-pool` | 1.55 | 1.47: missed | 1.36 |
| `trace-peak` | 1.32 | 1.31: missed | not run |
| `quiet`, the default | 2.5 | 2.30: missed | 2.16 |
| fast cost, the default | 1.05 | 1.20, 1.20 | 0.94 |
| `goodput` | 1.9 | 1.89, in steps of 5%: not shown | not run |

The figures of 5c974819 for `quiet` and the fast cost use this version's runs with no drafts.

- The default was within 3% of the better of its parts wherever they were run, except at p99 in `rush`, where it was 5% behind peers alone.
- Why the two runs of `private` differ by a tenth at p99 is not known. Their medians agree.
- There was no time for `chat`, the other points of `all-bad`, or the remaining scenarios. Two runs that were meant for 5c974819 were given to a3610f1 by mistake, which refused their flags.
- Each version ran its own clients and simulated peers. This version's have a quicker allocator, which may be a small part of its lead.

All times are in ms.

| run | seed | cores | version | arm | TPOT p50 | TPOT p99 | TTFT p50 | TTFT p90 | TTFT p99 | |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak` | 7201 | 10 | ba307806 | no-peers | 45.89 | 47.62 | 94 | 153 | 214 |  |
| `peak` | 7201 | 10 | ba307806 | mesh | 30.84 | 33.86 | 130 | 173 | 231 |  |
| `peak` | 7201 | 10 | ba307806 | self-draft | 36.15 | 37.57 | 126 | 195 | 252 |  |
| `peak` | 7201 | 10 | ba307806 | both | 31.07 | 34.01 | 129 | 172 | 240 |  |
| `peak` | 7201 | 10 | 5c974819 | no-peers | 46.18 | 47.75 | 95 | 156 | 221 |  |
| `peak` | 7201 | 10 | 5c974819 | mesh | 33.38 | 36.47 | 123 | 179 | 253 |  |
| `peak` | 7201 | 10 | 5c974819 | self-draft | 40.18 | 44.38 | 126 | 199 | 316 |  |
| `peak` | 7201 | 10 | 5c974819 | both | 34.15 | 37.41 | 128 | 185 | 269 |  |
| `peak` | 7202 | 10 | ba307806 | no-peers | 46.03 | 47.40 | 93 | 159 | 250 |  |
| `peak` | 7202 | 10 | ba307806 | mesh | 31.19 | 34.32 | 128 | 175 | 266 |  |
| `peak` | 7202 | 10 | ba307806 | self-draft | 36.25 | 37.67 | 132 | 198 | 261 |  |
| `peak` | 7202 | 10 | ba307806 | both | 31.59 | 34.58 | 130 | 175 | 245 |  |
| `peak` | 7202 | 10 | 5c974819 | no-peers | 46.25 | 47.88 | 94 | 159 | 259 |  |
| `peak` | 7202 | 10 | 5c974819 | mesh | 33.50 | 36.77 | 122 | 181 | 255 |  |
| `peak` | 7202 | 10 | 5c974819 | self-draft | 40.20 | 44.41 | 116 | 194 | 302 |  |
| `peak` | 7202 | 10 | 5c974819 | both | 34.45 | 37.63 | 127 | 189 | 278 |  |
| `peak` | 7203 | 10 | ba307806 | no-peers | 45.81 | 47.45 | 94 | 156 | 250 |  |
| `peak` | 7203 | 10 | ba307806 | mesh | 31.13 | 34.28 | 129 | 171 | 248 |  |
| `peak` | 7203 | 10 | ba307806 | self-draft | 36.09 | 37.38 | 136 | 197 | 249 |  |
| `peak` | 7203 | 10 | ba307806 | both | 31.22 | 34.10 | 129 | 170 | 246 |  |
| `peak` | 7203 | 10 | 5c974819 | no-peers | 46.01 | 48.02 | 95 | 157 | 235 |  |
| `peak` | 7203 | 10 | 5c974819 | mesh | 33.19 | 36.48 | 122 | 177 | 254 |  |
| `peak` | 7203 | 10 | 5c974819 | self-draft | 40.03 | 43.91 | 126 | 198 | 313 |  |
| `peak` | 7203 | 10 | 5c974819 | both | 34.07 | 37.84 | 127 | 173 | 266 |  |
| `private --point private=0.1` | 7201 | 10 | ba307806 | both | 32.47 | 38.20 | 133 | 188 | 266 |  |
| `private --point private=0.1` | 7201 | 10 | 5c974819 | both | 35.04 | 39.94 | 132 | 193 | 286 |  |
| `private --point private=0.1` | 7202 | 8 | ba307806 | both | 32.22 | 34.53 | 140 | 196 | 255 |  |
| `full-pool` | 7201 | 10 | ba307806 | mesh | 30.11 | 32.29 | 138 | 182 | 231 |  |
| `full-pool` | 7201 | 10 | ba307806 | both | 30.15 | 32.13 | 138 | 178 | 225 |  |
| `full-pool` | 7201 | 10 | 5c974819 | mesh | 32.10 | 35.04 | 132 | 192 | 272 |  |
| `peak --cost fast` | 7204 | 16 | ba307806 | no-peers | 15.93 | 16.38 | 39 | 60 | 87 |  |
| `peak --cost fast` | 7204 | 16 | ba307806 | mesh | 13.58 | 15.07 | 44 | 58 | 93 |  |
| `peak --cost fast` | 7204 | 16 | ba307806 | self-draft | 12.96 | 13.47 | 60 | 75 | 98 |  |
| `peak --cost fast` | 7204 | 16 | ba307806 | both | 13.02 | 13.61 | 59 | 74 | 97 |  |
| `peak --cost fast` | 7204 | 16 | 5c974819 | both | 15.48 | 17.49 | 63 | 81 | 120 |  |
| `peak --cost fast` | 7205 | 16 | ba307806 | no-peers | 15.98 | 16.36 | 40 | 61 | 85 |  |
| `peak --cost fast` | 7205 | 16 | ba307806 | mesh | 13.65 | 15.08 | 43 | 59 | 92 |  |
| `peak --cost fast` | 7205 | 16 | ba307806 | self-draft | 13.04 | 13.57 | 60 | 74 | 97 |  |
| `peak --cost fast` | 7205 | 16 | ba307806 | both | 12.98 | 13.61 | 60 | 74 | 91 |  |
| `peak --cost fast` | 7205 | 16 | 5c974819 | both | 15.44 | 17.50 | 64 | 82 | 118 |  |
| `quiet` | 7206 | 8 | ba307806 | no-peers | 22.11 | 22.43 | 54 | 99 | 161 |  |
| `quiet` | 7206 | 8 | ba307806 | mesh | 8.60 | 9.79 | 56 | 77 | 160 |  |
| `quiet` | 7206 | 8 | ba307806 | self-draft | 9.09 | 9.94 | 57 | 87 | 124 |  |
| `quiet` | 7206 | 8 | ba307806 | both | 8.79 | 9.75 | 61 | 90 | 121 |  |
| `quiet` | 7206 | 8 | 5c974819 | both | 8.96 | 10.40 | 61 | 98 | 151 |  |
| `trace-peak` | 7207 | 8 | ba307806 | no-peers | 95.46 | 109.75 | 236 | 469 | 785 |  |
| `trace-peak` | 7207 | 8 | ba307806 | mesh | 76.43 | 83.74 | 294 | 534 | 937 |  |
| `goodput --rate 17.2` | 7211 | 8 | ba307806 | no-peers | 35.81 | 38.77 | 80 | 141 | 243 | 5 misses, of 40 allowed |
| `goodput --rate 18.1` | 7211 | 8 | ba307806 | no-peers | 37.14 | 40.13 | 81 | 143 | 241 | 55 misses, of 40 allowed |
| `goodput --rate 19.0` | 7211 | 8 | ba307806 | no-peers | 38.52 | 41.54 | 84 | 146 | 251 | 805 misses, of 40 allowed |
| `goodput --rate 32.5` | 7211 | 8 | ba307806 | mesh | 30.26 | 37.49 | 126 | 182 | 281 | 3 misses, of 40 allowed |
| `goodput --rate 34.1` | 7211 | 8 | ba307806 | mesh | 34.70 | 43.55 | 139 | 199 | 294 | 498 misses, of 40 allowed |
| `goodput --rate 35.8` | 7211 | 8 | ba307806 | mesh | 40.70 | 49.49 | 153 | 216 | 321 | 2,224 misses, of 40 allowed |
| `peak` | 7221 | 8 | ba307806 | mesh | 31.03 | 34.01 | 127 | 162 | 198 |  |
| `peak` | 7221 | 8 | a3610f1 | mesh | 28.32 | 46.62 | 148 | 231 | 451 |  |
| `peak` | 7222 | 8 | ba307806 | mesh | 31.60 | 34.55 | 130 | 166 | 246 |  |
| `peak` | 7222 | 8 | a3610f1 | mesh | 28.42 | 44.11 | 151 | 226 | 419 |  |
| `peak` | 7223 | 8 | ba307806 | mesh | 30.82 | 34.13 | 126 | 164 | 232 |  |
| `peak` | 7223 | 8 | a3610f1 | mesh | 27.74 | 43.31 | 152 | 233 | 406 |  |
| `rush` | 7224 | 8 | ba307806 | no-peers | 52.33 | 60.74 | 107 | 171 | 279 | longest gap 687 ms |
| `rush` | 7224 | 8 | ba307806 | mesh | 16.70 | 20.17 | 114 | 162 | 294 | longest gap 408 ms |
| `rush` | 7224 | 8 | ba307806 | self-draft | 24.24 | 29.08 | 118 | 180 | 302 | longest gap 312 ms |
| `rush` | 7224 | 8 | ba307806 | both | 17.18 | 21.21 | 119 | 167 | 281 | longest gap 384 ms |
| `all-bad --point clients=400,cost=reference` | 7226 | 8 | ba307806 | no-peers | 45.87 | 47.24 | 93 | 150 | 231 |  |
| `all-bad --point clients=400,cost=reference` | 7226 | 8 | ba307806 | mesh | 45.73 | 46.97 | 93 | 153 | 212 |  |
| `all-bad --point clients=400,cost=reference` | 7226 | 8 | ba307806 | self-draft | 36.27 | 37.55 | 129 | 191 | 242 |  |
| `all-bad --point clients=400,cost=reference` | 7226 | 8 | ba307806 | both | 36.32 | 37.47 | 137 | 197 | 263 |  |
| `failover` | 7227 | 8 | ba307806 | no-peers | 47.30 | 59.57 | 102 | 172 | 687 | longest gap 453 ms |
| `failover` | 7227 | 8 | ba307806 | mesh | 35.60 | 41.58 | 150 | 221 | 846 | longest gap 493 ms |
| `failover` | 7227 | 8 | ba307806 | self-draft | 40.94 | 54.05 | 128 | 214 | 823 | longest gap 420 ms |
| `failover` | 7227 | 8 | ba307806 | both | 35.96 | 42.17 | 150 | 223 | 1303 | longest gap 624 ms |

## Against earlier versions
Timed alternately, `peak` with peers took 33.9 to 34.6 ms a token at p99, against 36.5 to 36.8 at 5c974819, and 43.3 to 46.6 in the first version, a3610f1. That version's median was about 9% lower than this release's.
