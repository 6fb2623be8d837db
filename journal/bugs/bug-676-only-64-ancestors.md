# Bug 676 (open): a disk from before a pilot's last 64 starts needs an operator

## How it showed
It was a known issue. Such an image does not rejoin the grown cluster by itself. It serves nothing, and `anchors choose` brings it back.

## Cause
Each start of a pilot founds a ledger, and a ledger lists 64 ancestors.

## Why it is open
Nothing was built. A longer list only moves the limit, and is part of every report and of the log's header. Taking an unlisted ledger for an ancestor would erase a restored pilot's own commits by a guess.

## Test
`an_image_from_before_many_starts_of_the_pilot_rejoins_by_itself` is expected to fail.
