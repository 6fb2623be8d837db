# Bug 1094: the test of `--version` can run another tree's program

This was a fault of a test. **Found by** CI, where it failed once after passing on every earlier run.

**How it showed.** A source tree at the root of its own repository printed "not built from git".

**Cause.** The test built three trees of one package in one target folder. Cargo gives them one fingerprint, and compares only times, so it took the second tree's program for the third's.
The test passed only because `git describe --dirty` usually rewrote the index during the second build, which made that build stale.
Refreshing the index by hand before the second build shows the failure. The second assertion could also have passed on the first tree's program.

**Fix.** Each tree is built in a folder of its own. The assertions are the same.

**Test.** `an_archive_that_is_built_inside_another_repository_names_no_commit`
