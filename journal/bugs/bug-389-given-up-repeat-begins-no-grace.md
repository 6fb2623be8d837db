# Bug 389 (open): after a gateway's death, a repeat that is given up does not begin the grace

It is the price of the fix of [bug 372](bug-372-departed-client-displaces-a-reader.md). It is shown in the ledger alone, and not with whole anchors.

## How it shows
A client reads a response with `store: false` and an `Idempotency-Key`, and its gateway dies. It repeats its request at another gateway, hangs up before the anchors have answered, and does not come back.
The response is kept for `--retention`, as if the client had never returned. Before that fix it was erased after `--grace`, which is what [the API](../../docs/api.md) promises when a connection breaks.

Since the fix of [bug 472](bug-472-repeat-unknown-to-the-ledger.md) there is a second case, in which the gateway dies after asking for the stream and before attaching its reader. If a slow anchor logs that request after the repeat,
the response is kept even if the repeat was answered before it was given up.

Since the fix of [bug 526](bug-526-repeat-that-leaves-erases-a-response.md), any repeat that is given up before its end has the same effect, unless the first gateway's exit is seen.

## Cause
The dead gateway's reader is still present or expected, and one whose client was not sent the whole reply does not supersede it. The ledger cannot tell that news from the late news of an earlier request, while the present reader waits on a paused gateway.

## What was considered
Undoing the fix of bug 372 would erase a response that a client is waiting for, which is worse. Numbering the readers as their streams are opened would not tell the two cases apart. A gateway that was paused opens the stream for
an earlier request after the repeat has been attached, and the log then holds the same commands in the same order. Only knowing that the first gateway is dead would do, as for [bug 393](bug-393-dead-gateways-late-reader-keeps-a-response.md).

## Test
`a_repeat_that_is_given_up_after_a_gateways_death_begins_the_grace`, `a_repeat_that_is_given_up_begins_the_grace_although_a_dead_gateways_reader_is_expected` and
`a_repeat_that_leaves_with_a_part_begins_the_grace_although_a_gateway_has_died_unseen` are expected to fail.
