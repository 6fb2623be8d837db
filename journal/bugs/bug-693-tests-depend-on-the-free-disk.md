# Bug 693: three tests needed 10 GiB of free disk

**Found** before 0.2, and listed as a known issue.

**How it showed.** With less, three tests in `drafters.rs` waited ten minutes and failed.

**Cause.** Their terminals had the default `--disk-mib`, which leaves 10 GiB free, and so fetched only the smallest model.

**Fix.** The rig gives each terminal 1 GiB, unless its test sets a limit. The tests of `model` and `doctor` still need the 1 GiB that an anchor keeps free.

**Cost.** Those tests no longer run with the default limit.

**Test.** The same three tests. They were not run on a nearly full disk, but a terminal that is given a limit never reads the free space.
