# Bug 334: a cancellation was lost if its link was already dead

It was found by the independent check of [bug 295](bug-295-copy-cancels-its-originals-replies.md), and is older than that fix.

## How it showed
A real gateway was paused for 1.2 s, and a client with no `Idempotency-Key` hung up meanwhile. Its stream should have been cancelled at once, but ran on for `--grace`.
That happened in 15 of 15 tries before the fix of bug 295, and in 15 of 16 after it.

## Cause
The anchors had closed the silent gateway's links. When it woke, it gave the cancellation to one of them before it had found that out. A cancellation gets no answer, and was never repeated.

## Fix
The gateway remembers each cancellation for 5 s of its own running time. If that link breaks meanwhile, the cancellation waits for another, under the rule of bug 295. That also covers an anchor which dies just after it has been told.

Cancellations are given only to a link whose queue is less than half full. With a small `--max-connections`, those that had waited through a long outage could overflow the queue, which closes the link.

## Test
`a_cancellation_that_was_given_to_a_dead_link_is_sent_again_once` fails without the fix. With real processes, all of 46 such streams were cancelled within the 8 s that the check allowed, against a grace of 30 s.
`the_cancellations_of_a_long_outage_all_arrive_although_they_exceed_a_links_queue` fails without the limit of half a queue, in its case in which only one anchor returns.
The link then overflows and closes again and again, and 6,000 cancellations become over 50,000 messages in 10 s.

## Cost
An anchor may be told twice to cancel a stream, which changes nothing. A cancellation is still lost if its anchor keeps it uncommitted for over 5 s and then dies, and the grace then ends the stream.

## Independent check
A real gateway was paused twice for 1.2 s, in each of three rounds. Only the response whose client had left with no `Idempotency-Key` was cancelled. One with a key, one in the background and one whose client stayed all went on.
By reading, only a stream with a fresh id is ever cancelled in this way, so a repeat cannot reach a later request's stream. The first test fails with the fix switched off.
