# Bug 543: an unstored response was erased although the path to its client had dropped it

An independent tester of the promises found it.

## How it showed
A client read a response with `store: false` and an `Idempotency-Key` through the Python transport, and the gateway's packets to it began to be dropped. After 10 s of silence the transport repeated its request
at another gateway, and got 410 `stream_erased` in 3 runs of 3. Any reply that ended within those 10 s and fitted the socket's buffer was lost.

## Cause
The gateway reported a response as sent once hyper had taken its last frame. Its bytes were then still in the gateway's own buffers.

## Fix
The gateway notes how many bytes it had written when the response was flushed, and reports the response as sent only when TCP has had that many acknowledged (`gateway/src/acknowledgements.rs`). It keeps the socket open until then.
If the connection is reset or evicted, or nothing is acknowledged for 60 s, it reports a part, which begins the grace. A stopping gateway waits for 1 s. A repeat that is sent the whole reply still has it erased at once.

An acknowledgement does not show that the client has read the bytes, which leaves [bug 544](bug-544-acknowledged-is-taken-for-read.md).

## Test
`an_unstored_response_is_kept_until_its_last_byte_has_been_acknowledged`, `the_grace_begins_if_the_end_of_a_response_is_never_acknowledged` and
`a_stopping_gateway_begins_the_grace_of_a_response_that_has_not_been_acknowledged` fail without the fix. `bytes_are_unacknowledged_until_the_other_end_has_them` and `bytes_that_a_reset_discards_are_never_acknowledged`
check what real sockets report.

After the fix, the tester's case gave the whole reply in 3 runs of 3. With real processes and no fault, 120 such responses were all erased within 1 s: streamed or not, with TLS or without, on connections that were closed or kept.

## Cost
Such a response is erased a round trip later, and up to 0.1 s after that. If its client has vanished, it is kept for 60 s and then for `--grace`. It is also kept for `--grace` if the client reads all of it and resets the connection
before acknowledging the end. Asking the kernel takes one call in `unsafe` code (`link/src/sockets.rs`). Only Linux is asked, so elsewhere a response counts as sent once the kernel has it.

## Independent check
With real processes, about 140 responses were kept or erased as documented, through dropped paths, resets, stops and kills. The check found bugs 577 and 579.
It left two leads: pipelined responses on a dead path each wait their own 60 s, and a response that is unacknowledged in the last second of `--drain` may be kept for `--retention`.
