# Bug 587: after a gateway's long hang, a new vocabulary erased replies that were being resumed

## How it showed
An independent tester of the fixes of bugs [580](bug-580-gateway-falls-silent-while-fetching.md) and [581](bug-581-reads-hold-a-change-up.md) had a gateway hang for 70 s during a change, and then restarted it. Its clients resumed 25 s later, and their replies were erased a few seconds after that, in three runs of three. The fix of bug 581 caused it.

## Cause
Reads prolong the wait to three grace periods after the last delivery at most, and the hang had used those up.

## Fix
The exit of a gateway that was awaited counts as the last delivery.

## Test
`the_clients_of_a_gateway_that_hung_for_long_can_fetch_their_replies_after_its_exit` fails without the fix.

## Independent check
With real processes, the first case lost 12 of 13 replies without the fix, and none of 39 with it. Fifteen variants held too, and no new bug was found.
