# Bug 2085: erased text stays on an anchor that only a follower can call (open)

**Found by** an independent check of the ledger, after the fix for bug 1713. Release 0.4.0 has it too.

**How it shows.** An anchor can call no one, and the leader cannot call it, but a follower that serves can. A deleted response stays in its log.

**Cause.** An anchor that cannot dial only invites a snapshot, and only the leader offers one (`rpc/pulls.rs`).

**Cure to try.** Let any member that serves offer it.

**Test.** `erased_text_leaves_one_that_cannot_dial_out_and_that_only_a_follower_can_call`, which is expected to fail.
