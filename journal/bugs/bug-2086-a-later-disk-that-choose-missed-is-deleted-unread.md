# Bug 2086: a later disk that `choose` missed is deleted unread (open)

**Found by** an independent check of the ledger. Release 0.4.0 has it too.

**How it shows.** The anchors are rolled back. One with a later disk shows that, and is then stopped. `anchors choose --replies keep` does not name it. When it returns it deletes its ledger, so its erasures are never repeated, and its revocations only if `choose` is run again.

**Cause.** An acceptance covers every later disk, even one that was never read.

**Cure to try.** Have such an anchor repeat its revocations and erasures before it gives its ledger up. Until then, start every later disk before `choose`, or give `--replies erase`.

**Test.** `a_revocation_is_repeated_from_a_later_disk_that_was_away_when_the_loss_was_accepted`, which is expected to fail. It loses a revocation, and no test loses an erasure.
