# Bug 1005: anchors on two busy cores dropped most honest peers

**Found by** an independent check of the fix of bug 616. It ran three anchors on two cores that other programs also used. Of 600 ordinary peers, 23 to 62 stayed.

**Cause.** Peers could take 4% of scarce processors, whatever they gave for it. The cost of honest peers is mostly that of their jobs, which does not fall until nearly all have been dropped.
The cost of handshakes also counted towards dropping peers, although that saves none of it.

**Fix.** Each poll of the peers' thread is charged to its cause, by the thread's own clock (`peers/cost_meter.rs`). Sending jobs and reading the drafts that were ordered has a share of its own.
That is a third of the share of tokens that peers supply, since three anchors may share a machine, and at most 12%. With the other 4% it stays under a sixth, whose loss would slow a reply 1.2 times.
Peers that lie or lag earn nothing, and a flood cannot spend what honest peers have earned. Only what joined peers cost can have any dropped.
A larger share for everyone would have brought bug 616 back. So would exempting proven peers, which can turn hostile.

Three anchors ran for 70 s on one core of a busy machine, with 60 clients, `fleet-600.json` on other cores, and development builds. Each row is one run. On two cores with 200 clients, neither build dropped a peer.

| build | peers from 30 s on | replies |
|---|---|---|
| before | 10 to 44 | 966 |
| after | about 600 | 964 |

**Cost.** One reading of a clock for each poll, whose cost was not measured. Three anchors on one machine can together give jobs 36% of it, which can slow a reply that gets no drafts by over a fifth while the others gain.
Peers that all join at once have earned nothing yet, so on that one core most were dropped in the first seconds, and were back after 20.

**Test.** `an_anchor_on_two_busy_cores_keeps_its_usual_200_working_peers` failed before. Its model now says that the peers' time goes to jobs, and that they supply half of the tokens.
`costly_peers_get_no_more_than_their_tokens_save_and_never_a_sixth_of_the_processors` and `connections_that_never_join_displace_no_peer` guard the limits.
