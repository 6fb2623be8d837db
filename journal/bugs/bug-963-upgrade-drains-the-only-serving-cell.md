# Bug 963: an upgrade could drain the only cell that served

**Found by** an independent check of the fix of bug 936, before any release had it.

**Cause.** A name went to the first cell that was asked. A drained cell with other weights under that name could be first, and the directory then drained the other too.

**Fix.** A drained cell gives a name up to one that serves.

**Cost.** None.

**Test.** `a_drained_cell_does_not_take_a_name_from_one_that_serves`.
