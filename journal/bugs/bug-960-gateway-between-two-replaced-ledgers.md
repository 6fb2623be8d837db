# Bug 960: a gateway crashed between two ledgers that had replaced each other

## How it showed
It was found by reading, during the work on bug 940. A recovery is given up for the ledger that it replaced, and an image of it then serves again, as one with release 0.2's program does. In a test, the gateway's stack overflowed.

## Cause
A gateway moved at once to any ledger that had replaced its own, and so moved back and forth for ever.

## Fix
It stays while an anchor that serves its own ledger says that this has replaced the other.

## Test
`nor_does_it_leave_a_chosen_ledger_for_the_recovery_that_was_given_up_for_it`.
