# Bug 679: `damaged-*` files kept text past the retention

## How it showed
It was a known issue. An anchor that went on as the only voter kept the files of its corrupt disk for good.

## Cause
They were deleted only when it served beside another voter.

## Fix
They are also deleted once the anchor has had a leader for one interval of compaction. That leaves less time to salvage them. They still outlast an outage, in which the retention's clock stops and they may hold the only copy. An anchor that is cut off cannot tell that from an outage, and keeps its own log too (bug 166).

## Test
`a_replica_that_serves_as_the_only_voter_deletes_its_damaged_files_within_the_retention`.

## An anchor with no leader
The time also counts while the anchor hears another say that it serves, as when its own port is blocked. `erased_text_leaves_the_damaged_files_of_a_replica_that_cannot_follow_but_hears_the_others_serve` shows that.

## Still open
An anchor that hears no one keeps the files. `erased_text_leaves_the_damaged_files_of_a_replica_that_has_no_leader` shows it, and is expected to fail.
That anchor receives exactly what it receives in `a_corrupt_disk_is_kept_until_its_replica_has_caught_up`, where the others have lost power and its files may be the only copy. A timer that lay between the lengths of the two tests
would pass both, and would delete that copy in any longer outage. A sound anchor that is cut off keeps the same text in its log, for the same reason.
