# Bug 1615: totals that were shown can be lost (open)

**Found by** an independent check of the manual against the code.

**How it shows.** `usage` shows a chat, its cell is lost and forgotten, and the totals then lack it. The day is named as one that may be short. Bug 1052 left a second form, in which `--replace-day` overwrites one history of a day with another.

**Cause.** The directory copies each cell's totals only every 20 s, while a report reads the cells themselves.

**Cure to try.** Have a report give the directory the sheets that it has read. None is known for the second form.

**Test.** `totals_that_have_been_shown_outlast_a_cell_that_is_lost_at_once`, expected to fail.
