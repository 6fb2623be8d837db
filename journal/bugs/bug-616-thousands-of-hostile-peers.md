# Bug 616: thousands of hostile connections slowed anchors

**How it showed.** [Only over real sockets](../attacks-again.md). With three anchors on eight cores, 12,000 idle peers raised TPOT at p99 by a third or more, and 3,000 flooding ones by half.

**Cause.** Each peer had limits, but those on all together allowed whole cores. Flooding peers are dropped every few seconds and shake hands again, and idle ones are probed and pinged.
Much of the measured harm was not the anchors' doing, though. Under the flood they took 0.8 of a core, and the simulated peers beside them 2.3. So the tests now give the peers other cores.

**Fix.** One thread serves all peers. While it has to wait for processors, it may use 4% of them (`peers/processor_share.rs`). Beyond that the anchor admits no one, and then drops its least proven peers.
Since [bug 1005](bug-1005-honest-peers-are-dropped-on-two-cores.md), jobs that supply tokens have a further share, which a flood cannot use.

These are TPOTs divided by those with no peers, in three alternated runs on an idle machine, with three anchors and development builds. The two builds also differ in the fix of bug 614.

| peers | cores | before, at p50 | after | before, at p99 | after |
|---|---|---|---|---|---|
| 12,000 idle | 2 | 1.18 to 1.21 | 1.02 to 1.03 | 1.10 to 1.22 | 0.98 to 1.03 |
| 3,000 flooding | 4 | 1.05 to 1.06 | 1.03 to 1.05 | 1.04 to 1.07 | 1.08 to 1.09 |

So with its peers elsewhere, that flood kept promise 4 even before. A flood beside honest peers, whose limit is 1.1, was not run again.

**Cost.** An anchor that is short of processors keeps fewer peers, honest ones included. While a crowd keeps reconnecting to it, honest peers are slow to get in.

**Test.** `any_crowd_is_held_near_its_share_of_scarce_processors_and_some_of_it_stays`, and with `--run-ignored`, `thousands_of_idle_peers_hardly_slow_anchors_that_have_few_spare_cores`. That failed in one of the three runs without the fix.
`a_flood_beside_honest_peers_is_held_to_its_share_and_displaces_none_of_them` runs the budget against a model of both crowds, with no sockets.
The timed flood had been made easier by giving its peers other cores. `thousands_of_flooding_peers_hardly_slow_anchors_that_have_few_spare_cores` has them on the anchors' cores again, and the easier one has another name.

**Still open.** The stricter test has been run once, and failed, so it is marked as expected to fail. TPOT at p99 was 21.4 ms beside the flood and 15.8 ms without it, which is 1.35 times against a limit of 1.2. At p50 it was 15.8 and 13.3 ms.
That was a development build, on 32 cores whose load average rose from 112 to 136 with other work. The test asks for an idle machine, and whether it fails on one is not known.
No flood beside honest peers has been timed, and the limit needs Linux.
