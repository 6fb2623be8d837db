# Bug 164: a corrupt replica serves until the next checkpoint (open)

## How it showed
An independent check altered a response in one anchor's memory. One read got the altered copy before the anchor noticed, 1.2 s later.
That is within [D10](../docs/verdicts.md), which at efa2275 promised only that a replica notices in a few seconds. It is a wrong answer all the same.

## Cause
A replica answers from its own memory, and its state is compared with the others' only every 2 s, or every 10 s with a ledger of 40 MB.

## What is fixed
Each stream has checksums of its description, of its end, and of every 32 tokens with their log probabilities and origins. They are made as commands
are applied, and never again from what is in memory. A replica verifies what it is about to tell a client. If that has gone bad, a lookup is refused
as unavailable and a reader gets nothing from this replica, which the next checkpoint then has repaired.

## What is still open
The checksums leave out keys, prompts, tombstones, the maps that lead to a stream, and a replica that applies a command wrongly. More of them would narrow
this and never close it, since memory can go bad between any check and the use that follows, in a gateway and in the model too. Having two replicas agree
on every answer would cover the ledger, but then a lost link would [pause replies](bug-77-lost-link-pauses-replies.md), which is promised not to happen.
The full remedy is memory that corrects its errors.

## Test
- `a_token_or_a_log_probability_that_has_gone_bad_is_never_delivered`
- `a_description_that_has_gone_bad_is_given_to_no_lookup_and_no_repeat`
- `a_replica_whose_memory_is_corrupt_stops_serving_before_it_answers_again` shows the rest, and is expected to fail.

The first two alter a stream at each step of its life, in a test of the ledger. The trial on a real process was not repeated.

## Cost
A stream is charged 64 bytes more, and 8 for every 32 tokens. Each lookup hashes the description, and each read up to 62 tokens more than it returns. That was
not timed. A lone anchor has no one to compare with, so it withholds a damaged stream until it restarts, or until the stream expires if a snapshot has the damage.

## Independent check
None yet.
