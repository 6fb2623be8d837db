# Anchors of different speeds

## The problem
Placement priced every anchor at the median of their measured costs, because one anchor's own fit is noisy. An independent check restarted one of three anchors at five times the cost, under the peak's load.
It kept 157 of the 400 streams, and the p99 was about 170 ms a token, against 47 to 71 with that anchor stopped.

## How to measure a speed
| option | outcome |
|---|---|
| Each anchor's own cost model | Not built. It believes no pass that takes over 1.5 times its forecast, and forgets 0.2% a pass, so it needs about 1,600 passes to follow a slowdown of five times. It also says little about loads that the anchor has not run. |
| The TPOT that streams get there | Not built. It mixes the machine's speed with its load and its peers, which are what placement changes. |
| The mean size and time of recent passes, priced by the median model | Chosen. Equal anchors at equal loads compare exactly, however wrong the model is. At unequal loads an error in the model moves streams only until the real passes are equally long. |

A pass enters the mean with a weight that follows the mean's length, and not its own. By calculation, one stall of 450 ms among passes of 50 would otherwise double the mean. It now adds a tenth.

## What else had to change
Multiplying the estimate by the slowness was not enough. These four were found by reading the code.

- **The guards for promise 4 compare an anchor with the mean.** Beside an idle anchor, both fast ones have more than the mean number of streams, so both could be avoided. The guards now compare only anchors of like speed.
- **Hosts for private streams are those with the fewest peers,** which would have been the slow anchor.
- **Peers were spread evenly.** A third of them would have idled on the slow anchor, or drawn streams to it. They now follow the work that each anchor would get by water-filling.
- **An anchor with no streams measures nothing.** Letting its slowness fade would send it victims every few seconds, and they would set the p99. It times an empty pass instead. Every anchor does that as it starts, so a slow one is known before it joins.

An independent reading found a fifth. A real model's cost bends, and by the 1.7B's measured passes an idle anchor would seem 1.29 times as slow as an equal one with 32 tokens a pass.
It could then be left idle. So the difference that is ignored grows from 0.1 to 0.3 as the two passes differ in size. The results below are from before that change.

## Results
`draftmesh bench slow-anchor --arm mesh`, at 5f7ac366, with three fresh seeds. The three settings ran side by side, each on 6 or 7 cores of an AMD EPYC (Zen 3). No output differed, and nothing was refused.

| the third anchor | p50, ms | p99, ms | its share of the tokens |
|---|---|---|---|
| drained (`--slowdown inf`) | 47.6, 46.5, 45.8 | 52.1, 50.6, 49.5 | 0 |
| five times the cost | 46.8, 45.5, 45.4 | 51.1, 49.7, 49.2 | 0 |
| twice the cost | 44.4, 43.1, 42.7 | 49.6, 48.0, 47.3 | 11% |

The first two rows do the same work, and the drained one had the 6 cores, so their difference of 2% is not a gain. An anchor of half the speed adds little because its empty pass takes 43 ms, which is nearly the others' TPOT.

The scenario restarts the anchor at its new cost, since an anchor has no switch that slows it. A slowdown in flight is tested in simulated time: its streams have all left within 4 s.

## What is left
A slow anchor is still the standby for some streams. If their owner dies, they go there first, and move again within seconds.
