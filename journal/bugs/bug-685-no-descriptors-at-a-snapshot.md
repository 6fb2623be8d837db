# Bug 685 (open): an anchor with no file descriptors left exits

An anchor that has no file descriptors left exits at its next snapshot, and wrongly advises freeing disk space. It was listed as a known issue of 0.2.

A snapshot opens a new file, and every error in writing one is taken for a failed disk. No fix has been tried since it was listed.

**Test.** `an_anchor_with_no_file_descriptors_left_outlasts_its_snapshots` is expected to fail.
