# Bugs 2160 and 2161: a mixture's anchors got uneven shares of peers and streams

**Found by** reading the metrics of three real anchors under load. Release 0.4.0's evening had shown both, and they had been put down to its machines.

**How they showed.** One anchor kept several times as many peers as another (2160). An anchor with few streams was reported as up to 2.9 times as slow as its equals, and was given fewer still (2161). No reply was wrong, but the p99 of TPOT was about a sixth longer than it needed to be.

**Cause.** Both took a mixture's pass of one token for a guide to its usual pass, which is ten times as long.

**Rule and fix.** Peers and anchors are compared at the size of pass that they really meet. [The entry on uneven anchors](../uneven-anchors.md) has the changes and what each gains.

**Cost.** A machine whose passes are longer than an eighth of a second is noticed more slowly when it slows down, since its speed is now the mean of 32 passes.

**Tests.** `a_peer_that_is_too_slow_for_a_quick_model_counts_as_drafting_power_beside_a_slow_one`, `a_mixtures_anchor_does_not_seem_slow_for_having_fewer_streams` and `three_uneven_anchors_share_streams_and_peers_so_that_none_has_all_the_slow_replies`.
