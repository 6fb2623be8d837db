# The runs and checks behind release 0.4

Release 0.4 is no faster than 0.3 on the stand-in model, and 1 to 2% slower with the default settings. The installed programs work outside the checkout. The checks found one bug, which is fixed, and the timing found one that is open.

## The timed runs
Release builds of 7826d772 (0.4), 8dd34066 (0.3) and a3610f1 (the first whole version) ran on one fresh 32-core AMD EPYC VM of family 25, model 1, which is Zen 3. Steal time was at most 0.04%.
There were six rounds of about five and a half minutes. Cores 0 to 7 ran `peak` for the earlier versions in the odd rounds, and for 0.4 in the even ones. The other 24 cores worked through a queue of arms, on 8 cores each, or 16 at the fast cost.
Each version ran its own clients and simulated peers. No reply of the 66 arms differed, broke or was refused, and no fleet of 0.4 was late for over 0.2% of its steps.

| speed-up at p99 | target | measured |
|---|---|---|
| `peak`, the default | 1.45 | 1.36, 1.35 and 1.39: missed |
| `peak`, peers alone | 1.45 | 1.38, 1.36 and 1.44: missed |
| `experts`, the default | 1.45 | 1.36: missed |
| `experts`, peers alone | 1.45 | 1.35 and 1.37: missed |

- The third run of `peak` gains most only because its baseline was slow at p99, at 49.6 ms against 47.1 and 47.5. The same seed was also the slowest for 0.3.
- The default should be within 3% of the best other arm. At p99 it was 3.8% behind peers alone in the third run of `peak`, and 2.1% in the first. In every other run it was within 1% at p99.
- **The default broke the rule on the median TTFT in `trace-peak`**, with 282 ms where 278 were allowed. That is bug 1570. The limit follows the baseline, which was 185 ms here and 236 for release 0.2, while peers alone went only from 294 to 272.
- Time ran out before the default in the second run of `experts`, and before two arms of a third run of `sibling`. `rush`, `goodput`, `chat` and the remaining scenarios were not run. [Their last figures](release-runs.md) are those of 0.2.
- The rules on TTFT for `private` and `full-pool` were checked against `peak` with the same seed. The first version ran with peers alone, so the rules that need a baseline were not checked for it.

### Against earlier versions
These are TPOTs of `peak` in ms, as the median and the range of three runs. The three versions had the same seeds.

| version | arm | p50 | its range | p99 | its range |
|---|---|---|---|---|---|
| 0.4 | peers alone | 31.50 | 31.34 to 32.09 | 34.45 | 34.05 to 34.94 |
| 0.3 | peers alone | 31.33 | 30.98 to 31.55 | 34.57 | 34.22 to 34.91 |
| the first | peers alone | 28.25 | 28.12 to 28.53 | 42.44 | 41.73 to 43.05 |
| 0.4 | the default | 31.88 | 31.62 to 32.33 | 35.12 | 34.75 to 35.77 |
| 0.3 | the default | 31.50 | 31.19 to 31.60 | 34.67 | 34.37 to 35.17 |

With the default, 0.4 was slower than 0.3 on every seed, by 1.2 to 2.3% at p50 and by 1.1 to 1.7% at p99. We did not trace why. Its baseline's TTFT at p90 fell from 151 to 125 ms.
Against the first version, 0.4 takes 19% less time at p99, and 12% more at the median.

### Every run
All times are in ms. `private` had 10% of its requests private, and `all-bad` had 400 clients at the reference cost.

| version | scenario | seed | arm | round | TPOT p50 | TPOT p99 | TTFT p50 | TTFT p90 | TTFT p99 | longest gap |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4 | `peak` | 8401 | no-peers | 2 | 45.79 | 47.14 | 94 | 125 | 195 | 126 |
| 0.4 | `peak` | 8401 | mesh | 2 | 31.34 | 34.05 | 129 | 170 | 229 | 316 |
| 0.4 | `peak` | 8401 | self-draft | 2 | 36.50 | 39.51 | 144 | 199 | 257 | 301 |
| 0.4 | `peak` | 8401 | both | 2 | 31.62 | 34.75 | 133 | 176 | 219 | 357 |
| 0.4 | `peak` | 8402 | no-peers | 4 | 46.31 | 47.46 | 93 | 121 | 234 | 130 |
| 0.4 | `peak` | 8402 | mesh | 4 | 32.09 | 34.94 | 130 | 172 | 263 | 363 |
| 0.4 | `peak` | 8402 | self-draft | 4 | 36.97 | 38.64 | 146 | 203 | 286 | 279 |
| 0.4 | `peak` | 8402 | both | 4 | 32.33 | 35.12 | 130 | 173 | 271 | 427 |
| 0.4 | `peak` | 8403 | no-peers | 6 | 46.00 | 49.55 | 94 | 132 | 236 | 130 |
| 0.4 | `peak` | 8403 | mesh | 6 | 31.50 | 34.45 | 131 | 175 | 288 | 311 |
| 0.4 | `peak` | 8403 | self-draft | 6 | 36.77 | 39.02 | 151 | 211 | 312 | 278 |
| 0.4 | `peak` | 8403 | both | 6 | 31.88 | 35.77 | 132 | 172 | 252 | 318 |
| 0.4 | `sibling` | 8401 | no-peers | 2 | 45.84 | 47.20 | 95 | 130 | 194 | 132 |
| 0.4 | `sibling` | 8401 | mesh | 2 | 36.11 | 40.80 | 111 | 147 | 194 | 243 |
| 0.4 | `sibling` | 8401 | self-draft | 1 | 36.34 | 37.94 | 136 | 202 | 256 | 275 |
| 0.4 | `sibling` | 8401 | both | 2 | 36.24 | 37.52 | 151 | 203 | 249 | 266 |
| 0.4 | `sibling` | 8402 | no-peers | 4 | 46.22 | 47.44 | 92 | 124 | 225 | 130 |
| 0.4 | `sibling` | 8402 | mesh | 4 | 36.44 | 40.40 | 111 | 149 | 256 | 343 |
| 0.4 | `sibling` | 8402 | self-draft | 4 | 36.73 | 38.35 | 138 | 202 | 264 | 293 |
| 0.4 | `sibling` | 8402 | both | 5 | 36.74 | 38.63 | 155 | 205 | 264 | 276 |
| 0.4 | `sibling` | 8403 | mesh | 5 | 36.32 | 40.22 | 112 | 152 | 275 | 303 |
| 0.4 | `sibling` | 8403 | self-draft | 5 | 36.77 | 38.97 | 145 | 202 | 277 | 299 |
| 0.4 | `experts` | 8401 | no-peers | 1 | 127.80 | 132.39 | 251 | 348 | 589 | 359 |
| 0.4 | `experts` | 8401 | mesh | 1 | 89.33 | 97.97 | 357 | 471 | 625 | 669 |
| 0.4 | `experts` | 8401 | self-draft | 1 | 104.76 | 108.76 | 300 | 464 | 607 | 574 |
| 0.4 | `experts` | 8401 | both | 2 | 89.18 | 97.06 | 352 | 479 | 617 | 651 |
| 0.4 | `experts` | 8402 | no-peers | 6 | 129.39 | 134.33 | 253 | 351 | 683 | 361 |
| 0.4 | `experts` | 8402 | mesh | 6 | 90.90 | 98.26 | 355 | 497 | 807 | 686 |
| 0.4 | `experts` | 8402 | self-draft | 6 | 106.54 | 111.42 | 315 | 473 | 780 | 584 |
| 0.4 | `private` | 8401 | both | 2 | 32.45 | 36.20 | 136 | 184 | 236 | 329 |
| 0.4 | `private` | 8402 | both | 5 | 33.96 | 36.96 | 137 | 198 | 275 | 372 |
| 0.4 | `private` | 8403 | both | 6 | 32.28 | 35.20 | 142 | 197 | 296 | 361 |
| 0.4 | `full-pool` | 8401 | mesh | 3 | 31.00 | 33.79 | 139 | 182 | 244 | 336 |
| 0.4 | `full-pool` | 8401 | both | 3 | 31.11 | 33.26 | 139 | 177 | 224 | 289 |
| 0.4 | `quiet` | 8404 | no-peers | 3 | 22.15 | 22.54 | 54 | 80 | 178 | 86 |
| 0.4 | `quiet` | 8404 | mesh | 2 | 8.58 | 10.20 | 56 | 83 | 152 | 135 |
| 0.4 | `quiet` | 8404 | self-draft | 1 | 9.03 | 9.91 | 59 | 89 | 162 | 229 |
| 0.4 | `quiet` | 8404 | both | 2 | 8.43 | 9.77 | 58 | 86 | 148 | 199 |
| 0.4 | `trace-peak` | 8408 | no-peers | 5 | 94.85 | 111.44 | 185 | 411 | 667 | 199 |
| 0.4 | `trace-peak` | 8408 | mesh | 5 | 75.61 | 91.05 | 272 | 554 | 1,004 | 694 |
| 0.4 | `trace-peak` | 8408 | self-draft | 5 | 85.23 | 108.83 | 262 | 465 | 708 | 475 |
| 0.4 | `trace-peak` | 8408 | both | 5 | 75.59 | 88.49 | 282 | 521 | 981 | 715 |
| 0.4 | `failover` | 8406 | no-peers | 3 | 49.31 | 58.73 | 104 | 150 | 817 | 444 |
| 0.4 | `failover` | 8406 | mesh | 3 | 36.90 | 43.88 | 150 | 216 | 794 | 472 |
| 0.4 | `failover` | 8406 | self-draft | 3 | 43.09 | 55.45 | 143 | 232 | 762 | 525 |
| 0.4 | `failover` | 8406 | both | 3 | 37.04 | 43.49 | 154 | 232 | 684 | 676 |
| 0.4 | `all-bad` | 8407 | no-peers | 4 | 45.76 | 48.69 | 94 | 124 | 203 | 127 |
| 0.4 | `all-bad` | 8407 | mesh | 4 | 45.75 | 48.92 | 95 | 130 | 211 | 130 |
| 0.4 | `all-bad` | 8407 | self-draft | 3 | 36.44 | 38.64 | 138 | 202 | 261 | 286 |
| 0.4 | `all-bad` | 8407 | both | 4 | 36.42 | 38.33 | 153 | 211 | 260 | 314 |
| 0.4 | `peak --cost fast` | 8405 | no-peers | 3 | 16.10 | 16.63 | 43 | 54 | 93 | 49 |
| 0.4 | `peak --cost fast` | 8405 | mesh | 4 | 13.97 | 15.24 | 47 | 60 | 101 | 72 |
| 0.4 | `peak --cost fast` | 8405 | self-draft | 4 | 13.19 | 13.80 | 60 | 78 | 108 | 92 |
| 0.4 | `peak --cost fast` | 8405 | both | 4 | 13.15 | 13.78 | 61 | 78 | 101 | 95 |
| 0.3 | `peak` | 8401 | no-peers | 1 | 45.73 | 46.92 | 93 | 151 | 216 | 134 |
| 0.3 | `peak` | 8401 | mesh | 1 | 30.98 | 34.22 | 129 | 175 | 260 | 340 |
| 0.3 | `peak` | 8401 | both | 1 | 31.19 | 34.37 | 129 | 183 | 256 | 291 |
| 0.3 | `peak` | 8402 | no-peers | 3 | 46.29 | 47.42 | 94 | 151 | 274 | 129 |
| 0.3 | `peak` | 8402 | mesh | 3 | 31.55 | 34.57 | 132 | 183 | 284 | 352 |
| 0.3 | `peak` | 8402 | both | 3 | 31.60 | 34.67 | 131 | 186 | 284 | 350 |
| 0.3 | `peak` | 8403 | no-peers | 5 | 45.93 | 49.00 | 95 | 158 | 274 | 127 |
| 0.3 | `peak` | 8403 | mesh | 5 | 31.33 | 34.91 | 132 | 189 | 298 | 331 |
| 0.3 | `peak` | 8403 | both | 5 | 31.50 | 35.17 | 131 | 191 | 285 | 374 |
| first | `peak` | 8401 | mesh | 1 | 28.12 | 41.73 | 152 | 225 | 393 | 117 |
| first | `peak` | 8402 | mesh | 3 | 28.25 | 43.05 | 153 | 251 | 493 | 118 |
| first | `peak` | 8403 | mesh | 5 | 28.53 | 42.44 | 152 | 247 | 478 | 116 |

## Installing
These checks ran on a machine with a load average of about 100, so they show nothing about speed.

| what was tried | commit | result |
|---|---|---|
| `scripts/run --real`, in a fresh clone | ccae2ec4 | It built, started SmolLM2-1.7B, and streamed a whole reply to the command that it printed. The models had been downloaded before. |
| the version in the crates, the packages, the MSI's name, `--version` and the manual | ccae2ec4 | It is 0.4.0. The container files name no version. |
| `scripts/release` | ccae2ec4 and 7826d772 | It built the three Debian packages, the Windows peer and its MSI. |
| `scripts/check-install`, and the pilot below, on the unpacked packages | ccae2ec4 | Both passed. |
| the same two, on `cargo install --locked --git` | a build with the fix of bug 1381 | Both passed. |

The pilot ran with an empty home and no network, in a namespace that hid the checkout and the Rust toolchain. `init` set up SmolLM2-1.7B, the 135M as its drafter, and an embedding model, all by name.
A real peer downloaded the drafter and had drafts accepted, once the anchor's own drafts were turned off. Four replies equalled `draftmesh generate`'s, and `doctor` warned only of the missing standby and of the model's format for tools.
`documents add` took a PDF file, and in Chromium the chat page answered from its second page and named it. The page also read an attached PDF file, and the dashboard drew its charts.

A question about an attached file is also given the library's passages. SmolLM2-1.7B answered such a question rightly twice, and once repeated its previous answer instead. SmolLM2-360M sent the patron to the desk for both of our questions.
SmolLM3-3B did what was asked in six of six requests about a quoted letter, although its summary went on to a further remark.

The packages were not installed under systemd, the Windows peer was not run, and no container was started.

## The scripts of earlier bugs
Two sets of scripts, which are not part of this tree, drive real processes through bugs that earlier checks found.

**Thirteen cases of wrong answers and silent misreads.** Twelve passed at once. The other found [bug 1381](bugs/bug-1381-quick-repeat-misses-its-cache.md), and failed in 23 of 24 further tries. With the fix it passed 24 of 24, and so did each of the other cases.

**The 86 scripts of release 0.2's bugs.** As written, 72 held at 36e4d366, 13 could not set themselves up, and one reported its bug. All 14 had stopped at something that 0.4 now requires.
One of the 72 held only because `restore` refused for lack of a flag. We changed these set-ups in a copy, and no script's rule for what counts as broken:

| change | why |
|---|---|
| `--no-witness` for three servers | They now need a witness or that flag. |
| `--keep all` for `restore`, unless it has `--revoke` | It now asks which keys are to work. This answer is the one most likely to revive a key. |
| `--replies keep` for `anchors recover` and `choose`, and `--never-a-cell` for `recover` | They now ask before they could bring back an erased reply. |
| a real key press in place of an event of zeros | The watcher now ignores events that no patron causes. |

The 19 scripts that share those set-ups then held, with their triggers and without. All 86 then held at 2c0266c0. No second reader has checked these changes.
