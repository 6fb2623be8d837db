# Bug 1048: a restart beside a hung disk stops the service

**Found by** an independent check of the core, on real processes. Release 0.2.0 has it too.

**How it showed.** The disk of one of three anchors hung, and the service went on. Another anchor was then stopped for 3 s. A minute later the two healthy anchors served 0 of 20 requests.

**Cause.** The leader took the stopped anchor's vote, since the other two looked healthy: heartbeats wait for no disk. A demotion takes effect when it is logged. The hung disk was then in every quorum, so neither the demotion nor a later promotion could commit.

**Fix.** A voter loses its vote only if those that remain have shown that they can commit. The leader logs a blank entry, and demotes only once most of the remaining voters have stored it. Comparing their logs would not do, since in an idle cluster a hung disk has every entry. The leader does not wait for that entry's commit, which may need a slow witness.

The wait made the changes after a lost site miss their 15 s, for which they had almost no slack: each step first asked the voters again who is absent, which takes a second. A demoted voter now ceases to be consulted at once.

`a_leader_can_lose_its_disk_while_a_removal_has_reached_no_other_voter` cut a link and then waited for a demotion, which the rule now refuses. It now cuts the link while the demotion is on its way, and checks that it never arrives.

**Cost.** One more entry and sync before each demotion. A disk that hangs after the demotion, and before the voter is back, still stops the two that remain, as a death does in bug 603.

**Tests.** `crates/replication/tests/scenarios/hung_disks.rs`.
