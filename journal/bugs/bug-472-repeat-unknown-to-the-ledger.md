# Bug 472 (open): an unstored response is erased while a repeat that the ledger does not expect waits on a paused gateway

It is what the fix of [bug 470](bug-470-pause-before-a-repeat-is-attached.md) left, and is as old. It was found by reading, and is shown in simulated time. It is fixed for every repeat that the ledger has recorded.

## How it shows
A client repeats a request with `store: false` and an `Idempotency-Key` in time, but at a gateway that is paused for longer than `--grace` before it has attached the reader. The client gets 410. There were three cases.

1. The gateway is paused or cut off before the ledger has recorded the repeat. This case is open.
2. The ledger had recorded the repeat, but first heard of an earlier request's reader afterwards, and took that for the repeat's.
3. An anchor answered the repeat without recording it. It did so if the first request still awaited admission, or if the gateway looked for a finished response by its id, as it does when the one that it continues has been deleted.

## Cause
A request did not say which reader it was for, or that its response was unstored. So the ledger could only note which gateways had asked since it last heard of any reader.

## Fix
Each such request names its reader (`OpenStream::reader`), and is logged before it is answered. The ledger expects that reader until it hears of the same one again, its gateway has been heard steadily for 2 s or has exited,
or a reader that asked later has been sent the whole reply (`state/unstored.rs`). The grace erases nothing meanwhile.

## Why the first case cannot be fixed
The anchors see only that a gateway is silent. They see the same if that gateway's machine is off and the client has gone for good, and then [the API](../../docs/api.md) promises an erasure after `--grace`.
Any gateway may hold the repeat, so waiting would keep every abandoned response in the cluster for `--retention` whenever one gateway is down. A stored response that is still running is cancelled in this case too.

The gateway could generate the reply again when it wakes. But it cannot tell a repeat that came in time from one that came too late, since both waited unread. And a tombstone holds nothing of the request or the model,
so it could answer a different request under the same key, or give other text. That would turn an error into a wrong answer.

No fix is left to try.

## Test
`a_repeat_that_is_not_attached_keeps_its_stream_although_the_first_reader_is_reported_late` shows the second case in the ledger, and used to be expected to fail.
`a_repeat_whose_gateway_falls_silent_keeps_its_response_although_the_first_request_is_given_up` and `the_readers_of_two_requests_that_await_admission_together_are_both_expected` show the second and third
with whole anchors. All three fail without the fix. `a_request_for_an_unstored_response_names_the_reader_that_is_then_attached` checks the gateway's part.
`a_repeat_keeps_its_stream_although_its_gateway_is_paused_before_asking_for_it` shows the first, and is expected to fail.

After the fix, 300 seeds of the simulation passed, 60 of them with late readers, and so did the scripts of bugs 8 to 12. None of those aims at these cases.

## Cost
A repeat in the third case waits for one more commit. If the first gateway dies unseen before attaching its reader, and the repeat is given up unanswered, the response is kept for `--retention`. The log is the same as in the second case,
so this is a further case of [bug 389](bug-389-given-up-repeat-begins-no-grace.md). The link's `Open` and `Hold` and the ledger's state have changed.

## Independent check
A reading of the fix, and of the tests that it changed, found no new fault, and those tests are as strict as before. It followed each way in which a request reaches the ledger, and checked that a repeat with another value of `store`
is refused before it can have anything erased. One older fault had been kept: a later reader that left with only a part made the ledger forget an expected one. That is a case of [bug 526](bug-526-repeat-that-leaves-erases-a-response.md).
