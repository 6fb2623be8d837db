# Bug 1656: a recovered cell exceeds a key's `--at-once` (open)

**Found by** an independent check of the cells.

**How it shows.** A cell is recovered from an old disk, on which a stream still runs that has since been cancelled. Its key has used the place in another cell, and now has two streams where it may have one.

**Cause.** The recovery drops the cell's leases, which stops only new streams.

**Cure to try.** Hold the recovered streams of such keys until the directory has given them places.

**Test.** `a_cell_that_is_recovered_from_an_old_disk_runs_no_stream_whose_place_has_moved`, expected to fail.
