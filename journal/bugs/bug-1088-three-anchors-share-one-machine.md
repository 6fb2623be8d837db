# Bug 1088: three anchors on one machine can give peers almost half of it

**Found by** a review of `peers/processor_share.rs`, whose limit for idle peers allowed for three anchors on one machine, while its limit for jobs allowed for one.

**How it showed.** Only in the model of that budget. Each anchor may give peers 4% of scarce processors, and up to 12% more for jobs that supply tokens. Three may so give 48%, where losing a sixth slows a reply 1.2 times.
Peers that supply nothing earn nothing, so they are held to 12% in all. But peers that draft well for some replies and withhold from the rest could slow the rest beyond promise 4.

**Cause.** Each anchor counts only its own peers.

**Why it is open.** To keep three anchors under a sixth, jobs could have only 1.5% each. An anchor's usual 200 honest peers need 10% of two cores in the same model, so that would bring [bug 1005](bug-1005-honest-peers-are-dropped-on-two-cores.md) back.
Dividing the limit by the number of anchors on the machine would too, since that bug was found with three on one. Neither was built. The limits are unchanged, and their comments now say which case each allows for. An anchor with a machine to itself is not affected.

**Test.** `peers_that_supply_nothing_get_under_a_sixth_of_a_machine_that_three_anchors_share` passes. `peers_that_serve_only_some_replies_get_under_a_sixth_of_a_machine_that_three_anchors_share` is expected to fail.
