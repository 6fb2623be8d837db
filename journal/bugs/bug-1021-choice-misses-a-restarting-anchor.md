# Bug 1021: `anchors choose` passed over an anchor that was restarting

## How it showed
Two tests of `anchors choose` each failed once on a very busy machine. Reading them found these races, but neither failure was reproduced.

## Cause
An anchor restarts when it meets another ledger, and the command asked each anchor only once. It then neither listed nor repeated that anchor's revocations. It also took the silence of an anchor whose number is taken for its exit, and a namesake's answer for that anchor's own.

## Fix
The command gives every silent member up to 10 s to answer before it plans. An anchor whose number is taken gets as long to confirm the order.

It costs those 10 s whenever a member is really down. A shorter `--wait` shortens them.

## Test
`a_choice_waits_for_a_restarting_anchor_and_repeats_its_revocation`. No test forces the two races of an anchor whose number is taken.
