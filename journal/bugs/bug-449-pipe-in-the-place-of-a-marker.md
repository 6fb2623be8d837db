# Bug 449: a pipe or a link in the place of a gateway's file was opened by its anchor

An independent check of [bug 442](bug-442-anchor-cannot-read-the-count.md) found it by reading.

## How it showed
Every user can make files in `/dev/shm`. If a named pipe had the name of an exited gateway's file, the anchor's thread that read the count would wait for good.
A symbolic link was followed unless the kernel forbade that, and its target was read whole. The first eight bytes were taken for the count.

It takes a local user who can free that name or make one up, as a gateway that has been broken into can.

## Cause
The file was opened like one of the anchor's own.

## Fix
It is opened without following a link and without waiting, and only eight bytes are read (`link/src/locks.rs`). Since [bug 500](bug-500-full-shared-memory-loses-the-count.md), it is not opened at all.

## Test
`a_link_or_a_pipe_in_the_place_of_a_marker_has_no_count` fails without the fix.

## Cost
None.

## Independent check
By reading, the fix read no pipe and no link, but the anchor still followed a link to see whether the file was there and how long it was. A link to a file system that never answers would have held its thread.
Now only a plain file counts as a gateway's, and no link is followed.
