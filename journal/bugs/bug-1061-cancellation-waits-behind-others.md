# Bug 1061: a cancellation waited behind those for a lost cell

## How it showed
An independent check of the fix of bug 1043 had 20 cancellations wait for a lost cell. A stream in a healthy cell was then closed during a cut of 15 s, and still ran 90 s later.

## Cause
All cancellations that were not answered at once shared one queue, with a pause after each.

## Fix
Each makes its first 20 attempts by itself, as in release 0.2, and only then joins the queue. In Python that costs a thread for each meanwhile.

## Test
`a_cancellation_does_not_wait_behind_those_for_a_lost_cell`, for both languages. A lost cell's cancellation holds the queue up, and another must still get through a short cut.
