# What the fixes after release 0.2.0 cost at the peak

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

Other scenarios were not timed. In a rehearsal with `trace`'s lengths, the fix of bug 615 raised TTFT at p99 from 1.1 to 1.8 s, which is beyond the benchmark's rule.
Each bug's own file has its other costs.
