# Bug 94: a recovery overlooked a survivor's log that had been set aside

## How it showed
In simulated time, an anchor set its log aside to copy a recovered ledger, and the source died. A second recovery within 5 s began from a third anchor's
old disk. The first anchor followed it and deleted its own log, with a text that all three had committed.

## Cause
An anchor that had [set its log aside](bug-03-returning-anchor.md) reported an empty one.

## Fix
Its report says that it has a log aside, and `recover` refuses until that has been taken back or replaced.

## Test
`a_recovery_waits_for_a_survivor_to_take_back_the_log_that_it_has_set_aside`.

## Cost
The operator may have to repeat the command after a few seconds. A replica's report has one more field.

## Independent check
The code was read, and the two random searches of recoveries passed 400 and 150 fresh seeds. Nothing was found.
