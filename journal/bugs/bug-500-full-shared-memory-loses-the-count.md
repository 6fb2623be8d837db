# Bug 500: a gateway that ran while shared memory was full left its responses in progress

It came with the rule of [bug 229](bug-229-copy-speaks-for-a-silent-gateway.md#an-exit-whose-count-is-unknown) that an exit with no count releases nothing. An independent check of that rule found it.

## How it showed
A gateway starts while `/dev/shm` is full, as an anchor's copies of KV blocks can make it, and crashes before there is room again. Its file had no count, so its responses stayed `in_progress`,
as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md). Before that rule, they were cancelled after `--grace`.
Real processes showed the two halves apart: a full `/dev/shm` left no count, and an exit with no count left its response in progress.

## Cause
The count was written into the file, which takes a page of memory.

## Fix
The file's length holds the count, as it already held whether the gateway was linked (`link/src/locks.rs`). A length takes no memory. A neighbour reads it without opening the file and without following a link.

## Test
`a_gateways_notes_take_no_room_in_shared_memory` fails without the fix. With real processes and a full `/dev/shm`, a killed gateway's response was cancelled after the grace.

## Cost
The file stays empty of data, but its length grows by 20 bytes a second.

## Independent check
By reading, a gateway makes its notes under one lock, so neither can overwrite the other. The growing length led to [bug 510](bug-510-count-outgrows-a-limit-on-files.md).
