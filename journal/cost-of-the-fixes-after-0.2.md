# What the fixes after release 0.2.0 cost

The speed-ups did not measurably change, and every run counts. With long prompts at full load, the slowest first tokens come a fifth to a quarter later.

## `peak` at ec92e82f

`draftmesh bench peak --arm no-peers,mesh` ran alternately on the release, 7f81f9e2, and on ec92e82f, on an idle machine with 32 cores. Each run had a fresh seed.
All six count by the benchmark's rules, with no refusal and no wrong output.

| commit | no peers, TPOT at p99 (ms) | mesh, TPOT at p99 (ms) | speed-up at p99 | mesh, TTFT at p99 (ms) |
|---|---|---|---|---|
| 7f81f9e2 | 47.4 | 33.75 | 1.405 | 233 |
| ec92e82f | 47.6 | 34.63 | 1.375 | 268 |
| 7f81f9e2 | 47.5 | 34.19 | 1.391 | 262 |
| ec92e82f | 47.4 | 33.93 | 1.398 | 276 |
| 7f81f9e2 | 46.9 | 33.80 | 1.388 | 264 |
| ec92e82f | 47.2 | 35.05 | 1.346 | 278 |

The median speed-up fell from 1.391 to 1.375, and processor time rose by 3%. The ranges overlap, and the worst run also waited longest for its processors, so three runs do not settle it.

## `peak` at bee0e76f

The method is the same, and all six count. Times are in ms.

| commit | seed | no peers, TPOT p50 / p99 | mesh, TPOT p50 / p99 | speed-up p50 / p99 | no peers, TTFT p50 / p90 / p99 | mesh, TTFT p50 / p90 / p99 |
|---|---|---|---|---|---|---|
| 7f81f9e2 | 2626143398 | 45.8 / 47.4 | 31.18 / 34.50 | 1.470 / 1.375 | 94 / 157 / 229 | 129 / 172 / 237 |
| bee0e76f | 1783807382 | 46.2 / 47.8 | 31.29 / 34.32 | 1.477 / 1.392 | 94 / 159 / 214 | 131 / 188 / 270 |
| 7f81f9e2 | 3938213418 | 46.0 / 48.1 | 31.41 / 34.30 | 1.464 / 1.403 | 94 / 154 / 277 | 130 / 172 / 267 |
| bee0e76f | 805043062 | 46.3 / 48.1 | 31.40 / 34.70 | 1.476 / 1.387 | 94 / 160 / 270 | 129 / 189 / 285 |
| 7f81f9e2 | 3452980355 | 45.8 / 47.2 | 31.03 / 33.93 | 1.477 / 1.390 | 93 / 152 / 260 | 129 / 174 / 275 |
| bee0e76f | 3316057833 | 45.3 / 46.9 | 30.54 / 33.97 | 1.482 / 1.381 | 94 / 142 / 227 | 130 / 173 / 265 |

The median speed-up at p99 was 1.390 before and 1.387 after, inside the release's range. Processor time rose by 2%, from 1,052 s (1,028 to 1,061) to 1,076 s (1,074 to 1,104).

## `peak` at 48ccddd9

The method is the same, and all six count.

| commit | seed | no peers, TPOT p50 / p99 | mesh, TPOT p50 / p99 | speed-up p50 / p99 | no peers, TTFT p50 / p90 / p99 | mesh, TTFT p50 / p90 / p99 |
|---|---|---|---|---|---|---|
| 7f81f9e2 | 279309746 | 45.8 / 47.4 | 31.23 / 34.47 | 1.468 / 1.376 | 94 / 152 / 279 | 130 / 171 / 289 |
| 48ccddd9 | 2416339726 | 45.5 / 47.1 | 30.87 / 34.18 | 1.475 / 1.379 | 94 / 152 / 208 | 128 / 173 / 264 |
| 7f81f9e2 | 2909229480 | 45.8 / 48.0 | 31.16 / 34.36 | 1.469 / 1.398 | 94 / 157 / 248 | 129 / 168 / 260 |
| 48ccddd9 | 1368474880 | 46.1 / 48.1 | 31.20 / 34.29 | 1.476 / 1.402 | 94 / 157 / 242 | 128 / 184 / 274 |
| 7f81f9e2 | 1039421977 | 46.2 / 48.2 | 31.42 / 34.70 | 1.472 / 1.389 | 95 / 155 / 262 | 130 / 174 / 245 |
| 48ccddd9 | 581982340 | 45.7 / 47.6 | 31.10 / 34.13 | 1.470 / 1.396 | 94 / 157 / 274 | 129 / 181 / 280 |

The median speed-up at p99 was 1.389 before and 1.396 after, and processor time 1,065 s and 1,069 s. Both are inside the release's range.
The mesh's TTFT at p90 rose from 171 to 181 ms, which is beyond it. So did each run's slowest first token, from 342 to 373 ms before, to 397 to 543 ms after.

## Long prompts at f560daf6

In a rehearsal with `trace`'s lengths, [the fix of bug 615](bugs/bug-615-very-short-replies-and-selective-peers.md) raised TTFT at p99 from 1.1 to 1.8 s, which is beyond the benchmark's rule.
That rehearsal had the load of `trace-peak`, so both scenarios were timed.

The commits alternated on an idle machine with 32 cores. In each run, the two arms of the two scenarios went side by side with one fresh seed, each on 8 cores of its own, and `bench --from` judged each pair.
All twelve comparisons count, with no refusal and no wrong output. The clients' clock ran 2.3 to 5.5 ms late at p99, so cores were a little short.
The last two runs of f560daf6 waited 54 and 17 s for their processors, beside about 2,900 s of processor time. The others waited under 6 s.

### `trace-peak`

| commit | seed | no peers, TPOT p50 / p99 | mesh, TPOT p50 / p99 | speed-up p50 / p99 | no peers, TTFT p50 / p90 / p99 | mesh, TTFT p50 / p90 / p99 |
|---|---|---|---|---|---|---|
| 7f81f9e2 | 1460319400 | 95.8 / 109.0 | 75.68 / 86.10 | 1.266 / 1.266 | 242 / 501 / 784 | 300 / 585 / 943 |
| f560daf6 | 253723706 | 95.2 / 109.5 | 75.02 / 84.54 | 1.270 / 1.295 | 239 / 449 / 808 | 322 / 660 / 1,209 |
| 7f81f9e2 | 246564299 | 95.9 / 110.0 | 75.16 / 85.58 | 1.276 / 1.285 | 236 / 446 / 744 | 286 / 522 / 852 |
| f560daf6 | 9797436 | 93.1 / 106.6 | 71.50 / 81.73 | 1.302 / 1.304 | 234 / 448 / 693 | 313 / 638 / 1,064 |
| 7f81f9e2 | 213928242 | 93.0 / 107.1 | 74.62 / 83.78 | 1.246 / 1.278 | 235 / 463 / 740 | 290 / 509 / 875 |
| f560daf6 | 457421813 | 92.6 / 109.7 | 74.39 / 87.41 | 1.245 / 1.255 | 236 / 439 / 728 | 309 / 642 / 1,056 |

The mesh's TTFT rose beyond the release's range. The medians went from 290 to 313 ms at p50, from 522 to 642 at p90, and from 875 to 1,064 at p99, where the rule allows 1,500.
The nearest limit is that at p50, with 36 to 44 ms to spare. The fix of bug 615 is the likely cause, but was not timed alone.

The median speed-up at p99 was 1.278 before and 1.295 after, and the ranges overlap. Neither commit reached the 1.31 that had been published from a single run, so the results now give these runs.

### `trace --point rate=14`

| commit | seed | no peers, TPOT p50 / p99 | mesh, TPOT p50 / p99 | speed-up p50 / p99 | no peers, TTFT p50 / p90 / p99 | mesh, TTFT p50 / p90 / p99 |
|---|---|---|---|---|---|---|
| 7f81f9e2 | 1460319400 | 57.7 / 85.0 | 23.01 / 37.01 | 2.509 / 2.296 | 192 / 449 / 850 | 169 / 400 / 709 |
| f560daf6 | 253723706 | 52.0 / 64.2 | 20.24 / 28.15 | 2.570 / 2.280 | 180 / 414 / 714 | 177 / 386 / 683 |
| 7f81f9e2 | 246564299 | 49.1 / 78.0 | 18.86 / 41.34 | 2.601 / 1.886 | 185 / 462 / 867 | 176 / 425 / 717 |
| f560daf6 | 9797436 | 48.1 / 62.2 | 19.35 / 28.43 | 2.485 / 2.187 | 177 / 379 / 637 | 171 / 365 / 627 |
| 7f81f9e2 | 213928242 | 52.9 / 70.3 | 20.33 / 31.42 | 2.601 / 2.237 | 191 / 448 / 771 | 166 / 382 / 677 |
| f560daf6 | 457421813 | 49.7 / 80.5 | 20.22 / 42.63 | 2.458 / 1.889 | 180 / 425 / 961 | 179 / 406 / 827 |

The median speed-up went from 2.237 to 2.187 at p99, and from 2.601 to 2.485 at p50. The ranges overlap, so three runs do not settle it.

`trace` at 5 a second and the other scenarios were not timed.
Each bug's own file has its other costs.
