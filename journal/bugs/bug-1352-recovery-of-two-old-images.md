# Bug 1352: a recovery of two old images revived erased replies without asking

## How it showed
A test of [bug 1351](bug-1351-rollback-revives-erased-replies.md) lost one server of three, and put the other two back to images. `anchors recover --yes` asked nothing, and an erased reply could be read again.

## Cause
To the anchors, that looks like a power cut from which two return, in which nothing is lost. A gateway that saw the erasure could tell, but it takes any recovery as the operator's acceptance of a loss (`Seen::judge` in `gateway/src/upstream/router/losses.rs`).

## What was tried
We had such a recovery leave out its record of an accepted loss. For the reason above, the gateways served all the same.

Gateways could accept a loss only by that record, and answer 503 until `anchors choose` had asked. That would change how every recovery ends, and still miss the case in which no gateway saw the erasure.

## The cure
`recover` asks whenever its ledger has a reply. The rule that guessed whether the survivors could lack a commit is deleted, since old images defeat any such guess.
The cost is one more question after an ordinary power cut. `--replies keep` answers it without reading the ledger.

## Test
`a_recovery_of_one_old_image_or_of_two_revives_no_erased_reply_unasked`. Its second case was expected to fail before.
