# Bug 675 (open): an anchor that a recovery left out needs an operator if its entries are of a later term

## How it showed
It was a known issue. The survivors of a recovery had old disks, and the third anchor waits for `anchors choose` when it returns.

## Cause
A log gives way to a recovery only if its last term is one that a survivor knew.

## Why it is open
Dropping that condition was considered, and not built. The same log results if the survivors were restored after the order and the old ledger went on with them. Its entries are then commits that no order gave up, and erasing them would be a guess. Waiting also lets `choose` repeat that anchor's revocations and erasures.

That second history is now a test: `one_voter_that_was_left_out_keeps_what_restored_survivors_committed_with_it_after_the_order`. In both, the survivors hold the recovered ledger, and the third anchor holds later terms of the old one and
has never heard of the order. They differ only in whether the order came before those terms or after them, which only a clock could say. So any rule erases that disk in both or in neither.

## Test
`one_voter_that_was_left_out_rejoins_although_its_entries_are_of_a_term_that_no_survivor_knew` is expected to fail.
