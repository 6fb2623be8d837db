# Bug 2083: choosing a side that has lost a voter is a dead end (open)

**Found by** an independent check of the operator's tools. Release 0.4.0 has it too.

**How it shows.** One anchor serves, two have stopped for it, and one of those two is then lost. `anchors choose` for the stopped side has the first give up its ledger, and then waits. `recover` says to run `choose`. Stopping the anchor that gave up, and then running `recover`, ends it.

**Cause.** `plan` in `server/src/anchors/choice.rs` goes on without a silent voter of the chosen ledger, which a restarted anchor must hear. `recover` counts the copy that was given up as a rival, for a reason that has not been traced.

**Test.** `choosing_a_stopped_side_that_has_lost_a_voter_is_no_dead_end`, which is expected to fail. It calls the functions of `replication::operator`, so a refusal that only the server's `plan` made would not show in it.
