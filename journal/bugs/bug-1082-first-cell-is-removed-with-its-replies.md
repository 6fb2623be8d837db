# Bug 1082: `cells remove` dropped the first cell with its replies, if that was still joining

## How it showed
The simulation's seed 11000038, which had once shown [bug 692](bug-692-checker-misnames-a-cell.md), was run again. It now failed in another way: a new request for the first cell got 410, with `stream_erased`.

## Cause
A cell that was still joining was removed at once, as if it had no replies. But the first cell takes requests while it joins, and has all those of its time as a cluster on its own.
The gateways then treated it as forgotten, and so its replies as erased. The service was left with no cell, although the command promises to lose nothing.

## Fix
The directory refuses to remove the first cell while no cell has joined, with the error that it gives for the last default cell a moment later.
An independent check then removed the cell with an order that was checked before its addition and committed after it. Every order is now committed only if the layout is still the one by which it was judged, and is otherwise judged again.

## Cost
A first cell that cannot finish joining must be given up with `cells forget`, which says what is lost and asks. That command now accepts such a cell although it answers.

A later cell that is joining is still removed at once, since the service sends it no request.

## Test
`the_first_cell_is_not_removed_while_it_joins_and_can_be_forgotten` and `the_first_cell_is_not_removed_by_an_order_that_crosses_its_addition`. The second accepts only two refusals, in order: that there is no such cell, and that it is the last. The seed passed with the first fix.
