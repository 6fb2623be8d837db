# Bug 1352: a recovery of two old images revives erased replies without asking

## How it showed
A test of [bug 1351](bug-1351-rollback-revives-erased-replies.md) lost one server of three, and put the other two back to images. `anchors recover --yes` asked nothing, and an erased reply could be read again.

## Cause
To the anchors, that looks like a power cut from which two return, in which nothing is lost. A gateway that saw the erasure could tell, but it takes any recovery as the operator's acceptance of a loss (`Seen::judge` in `gateway/src/upstream/router/losses.rs`).

## What was tried
We had such a recovery leave out its record of an accepted loss. For the reason above, the gateways served all the same.

## What is left
The cure is to do that, and also to have gateways accept a loss only by that record. They would then answer 503 until `anchors choose` has asked about the replies. That changes how every recovery ends, in the simulations too, so it needs its own round of fault tests.
Until then the command says that `--replies erase` is needed if the disks were restored from copies, and that flag works.

## Test
`a_recovery_of_two_old_images_revives_no_erased_reply_unasked` is expected to fail.
