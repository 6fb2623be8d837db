# Bug 685: an anchor with no file descriptors left exited

## How it showed
It was a known issue of 0.2. The anchor exited at its next snapshot, and wrongly advised freeing disk space.

## Cause
A snapshot opens new files, and every error in that was taken for a failed disk. Peers left an eighth of the descriptors, but 512 handshakes on the port for links could take those.

## Fix
The data folder opens every file through one function. It holds six spare descriptors, closes one when the process has no other, and waits and warns if that is not enough. The log's writer needs no new descriptor, so commits go on meanwhile.
Handshakes get at most a 32nd of the limit.

## Cost
If even the spares are of no use, as under a limit of 3, the log grows in memory and erased text stays on the disk until the limit is raised.

## Test
`an_anchor_with_no_file_descriptors_left_outlasts_its_snapshots`.
