# Bug 510: a limit on the size of files stopped a gateway that had run for long

It came with the fix of [bug 500](bug-500-full-shared-memory-loses-the-count.md), and was found by reading.

## How it showed
Under `ulimit -f`, a gateway was ended by `SIGXFSZ` once its file in `/dev/shm` reached the limit. A limit of 1 MiB takes 15 hours. Neither the units nor `compose.yml` set one.

## Cause
The file's length holds a count that only grows.

## Fix
The length stops at the limit (`link/src/locks.rs`).

## Test
`a_count_that_outgrows_the_limit_on_files_does_not_stop_its_gateway` fails without the fix.

## Cost
From then on the file's count is too low, so that gateway's exit is disbelieved, as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md).
