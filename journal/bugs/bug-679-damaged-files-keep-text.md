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

## An anchor that hears no one
An anchor that hears no one keeps the files. `a_replica_that_is_cut_off_keeps_its_damaged_files_until_it_hears_the_others_again` shows that, and that they go once the partition ends.
That anchor receives exactly what it receives in `a_corrupt_disk_is_kept_until_its_replica_has_caught_up`, where the others have lost power and its files may be the only copy. A timer that lay between the lengths of the two tests
would pass both, and would delete that copy in any longer outage. A sound anchor that is cut off keeps the same text in its log, for the same reason.

Someone who had not written this argument tried three ways around it, and it stands:

- **Keep the files, and drop only the text that is due.** They are corrupt, so they cannot be parsed and rewritten. Nor does the anchor know what was erased, or whether the retention's clock has run.
- **Encrypt them under a key that the others hold.** The files matter only if the others are gone, and the key would be gone with them.
- **Take a gateway's word that the others serve.** Gateways face the public and are not trusted to order a deletion. An anchor that is cut off need not hear one either.

One case did have the evidence and left it unused: an anchor that learns of its removal now [deletes these files too](bug-1370-removed-anchor-keeps-its-text.md). The rest is listed in [the promises](../../docs/promises.md#what-no-system-could-tell).
