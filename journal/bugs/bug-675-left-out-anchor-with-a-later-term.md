# Bug 675 (open): an anchor that a recovery left out needs an operator if its entries are of a later term

## How it showed
It was a known issue. The survivors of a recovery had old disks, and the third anchor waits for `anchors choose` when it returns.

## Cause
A log gives way to a recovery only if its last term is one that a survivor knew.

## Why it is open
Dropping that condition was considered, and not built. The same log results if the survivors were restored after the order and the old ledger went on with them. Its entries are then commits that no order gave up, and erasing them would be a guess. Waiting also lets `choose` repeat that anchor's revocations and erasures.

## Test
`one_voter_that_was_left_out_rejoins_although_its_entries_are_of_a_term_that_no_survivor_knew` is expected to fail.
