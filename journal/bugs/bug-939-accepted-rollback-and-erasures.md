# Bug 939: accepting a rollback did not say that erased replies had come back

An independent check of the fix of bug 677 found it.

## Cause
`anchors choose` repeats the erasures of the ledger that it gives up. After a rollback there is no such ledger to read, and it said nothing of them.

## Fix
It then tells the operator to have erasures repeated, as `recover` does. No copy holds them, so the replies do come back until then, which is part of bug 443.

## Test
`a_gateway_serves_nothing_from_servers_that_were_rolled_back_until_the_loss_is_accepted`.
