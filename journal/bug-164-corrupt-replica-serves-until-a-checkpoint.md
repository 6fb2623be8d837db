# Bug 164: a corrupt replica serves until the next checkpoint (open)

## How it showed
An independent check altered a response in one anchor's memory. One read got the altered copy before the anchor noticed, 1.2 s later.
That is within [D10](../docs/verdicts.md), which at efa2275 promised only that a replica notices in a few seconds. It is a wrong answer all the same.

## Cause
A replica answers from its own memory, and its state is compared with the others' only every 2 s, or every 10 s with a ledger of 40 MB.

## What is fixed
Each stream has checksums of its description, of its end, and of every 32 tokens with their log probabilities and origins. They are made as commands
are applied, and never again from what is in memory. A replica verifies what it is about to tell a client. If that has gone bad, a lookup is refused
as unavailable and a reader gets nothing from this replica, which the next checkpoint then has repaired. Nor does an anchor take over a stream whose reply has gone bad.

## What is still open
The checksums leave out keys, prompts, tombstones, the maps that lead to a stream, and a replica that applies a command wrongly. More of them would narrow
this and never close it, since memory can go bad between any check and the use that follows, in a gateway and in the model too. Having two replicas agree
on every answer would cover the ledger, but then a lost link would [pause replies](bug-77-lost-link-pauses-replies.md), which is promised not to happen.
The full remedy is memory that corrects its errors.

## Test
- `a_token_or_a_log_probability_that_has_gone_bad_is_never_delivered`
- `a_description_that_has_gone_bad_is_given_to_no_lookup_and_no_repeat`
- `an_anchor_does_not_go_on_from_a_reply_that_has_gone_bad_in_its_memory`
- `a_replica_whose_memory_is_corrupt_stops_serving_before_it_answers_again` shows the rest, and is expected to fail.

The first two alter a stream at each step of its life, in a test of the ledger. The trial on a real process was not repeated.

## Cost
A stream is charged 64 bytes more, and 8 for every 32 tokens. Each lookup hashes the description, and each read up to 62 tokens more than it returns. Reading the newest token takes
0.1 µs, or 2.3 µs with 20 log probabilities, however long the reply is, and a lookup takes 0.4 µs. A lone anchor has no one to compare with, so it withholds a damaged stream until it restarts, or until the stream expires if a snapshot has the damage.

## Independent check
On real processes, 200 readers at once got the same bytes of replies of up to 8,000 tokens, both stored and running, and 30 did so with 20 log probabilities for each token.
A stream was revived after its gateway's pause, and 640 streams went through a blackout, an emptied disk and restarts. No checksum raised a false alarm, and
the random histories of the ledger now check that after every command and across a snapshot. That machine was too busy for the limits on pauses to be judged.
One gap was found and closed: a new owner went on from its own copy of the reply unchecked, so its wrong tokens would have been committed on every anchor.
