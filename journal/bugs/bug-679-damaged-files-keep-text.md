# Bug 679: `damaged-*` files kept text past the retention

## How it showed
It was a known issue. An anchor that went on as the only voter kept the files of its corrupt disk for good.

## Cause
They were deleted only when it served beside another voter.

## Fix
They are also deleted once the anchor has had a leader for one interval of compaction. That leaves less time to salvage them. They still outlast an outage, in which the retention's clock stops and they may hold the only copy. An anchor that is cut off cannot tell that from an outage, and keeps its own log too (bug 166).

## Test
`a_replica_that_serves_as_the_only_voter_deletes_its_damaged_files_within_the_retention`.

## Still open
The files stay for as long as their anchor has no leader, even after the others have erased the text. `erased_text_leaves_the_damaged_files_of_a_replica_that_has_no_leader` shows it, and is expected to fail.
