# Bug 2029: restored totals vanish with a forgotten cell (open)

**Found by** an independent check of the operator's tools.

**How it shows.** Earlier days' totals are put back with `restore --only-usage`. If the cell that took them is lost within the hour and forgotten, they are gone, and `usage` names only today as short. The backup still has them.

**Cause.** The restore gives them to one cell. The directory reads earlier days once an hour, and marks a gap only from the day of its last copy.

**Cure to try.** Give them to the directory too, before the restore reports success. The test then needs to do the same.

**Test.** `restored_totals_outlast_the_cell_that_took_them_or_their_day_is_named`, expected to fail.
