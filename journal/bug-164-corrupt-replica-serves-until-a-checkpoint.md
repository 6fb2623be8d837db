# Bug 164: a corrupt replica serves until the next checkpoint (open)

## How it showed
An independent check altered a response in one anchor's memory. One read got the altered copy before the anchor noticed, 1.2 s later.

## Cause
A replica answers from its own memory, and its state is compared with the others' only every 2 s, or every 10 s with a ledger of 40 MB.

## What was tried
Nothing was built. More frequent digests would shorten the time and never close it, since memory can go bad between any check and the read that
follows. Checksums on each record would miss a replica that applies commands wrongly. A cure must have two replicas agree on every answer before a
gateway passes it on. A gateway does follow a running stream on two anchors, but it sends each token as soon as either has it, so that a lost link
[pauses nothing](bug-77-lost-link-pauses-replies.md). Waiting for both would undo that.

## Test
`a_replica_whose_memory_is_corrupt_stops_serving_before_it_answers_again` is expected to fail.
