# Bug 143: a copy of a ledger that the operator brought back was never deleted

## How it showed
The runbook has the operator save the `given-up-*` files in another folder before the anchor deletes them. To use them later, the operator returns them to the
data folder and copies them into place. They then stayed there for good, with text that the ledger went on to erase. An independent check of [bug 137](bug-137-restored-pilot-gives-up-its-commits.md) found this in the code, and showed it in simulated time.

## Cause
An anchor knew of a copy only by the file that counts its age. That file has another name, so the operator does not save it.

## Fix
An anchor that serves starts to count the age of any copy that has none.

## Test
`a_copy_that_is_brought_back_from_another_folder_leaves_the_disk_in_time`.

## Cost
An operator cannot keep a copy in the data folder under its own name.

## Independent check
The test fails without the fix. The code was read, and nothing else was run. An anchor with no copies looks only when it first serves, so files that are returned while it runs are counted from its next start.
The runbook has the anchors stopped at that point.
