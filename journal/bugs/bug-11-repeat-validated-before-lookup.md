# Bug 11: a resume or a repeat was validated before its stream was looked for

## How it showed
After the operator had saved a longer system prompt, the resume of a running reply got 400 `context_length_exceeded`. The chat page
then took the turn back and erased it. A repeat of a running reply that had a schema got 429 while its key was sending other new schemas.

## Cause
An anchor tokenized every request, checked its length and tried its grammar, and only then asked the ledger. So a request that the cluster
had accepted was judged again, under the system prompt and the load of the moment.

## Fix
The digest that identifies a request needs no tokens, so the anchor now asks the ledger first if the request is a resume, or if its replica
holds the stream. The tokenizer is then not used at all. A replica may lag, so before an anchor passes on a refusal from its tokenizer, it
catches up and looks again.

The gateway had two checks of the same kind. A patron's chat with a system message of its own is refused once the operator has set a system
prompt, and a request that names an earlier model is refused after a change. If such a request has an `Idempotency-Key`, it may now find its
stream, though it still cannot start one.

## Test
`a_resume_or_a_repeat_finds_its_stream_under_a_system_prompt_that_leaves_it_no_room`,
`a_replica_that_lags_does_not_refuse_a_repeat_as_if_it_were_new`, and
`a_chat_with_its_own_system_message_can_be_repeated_after_the_operator_has_set_one`.

## Cost
A request's body is hashed twice when it starts a stream. A request that the tokenizer refuses waits for one round trip to the leader, and gets 503
if there is no quorum. A resume of a stream that is gone gets 410, even if its body is not valid.

## Independent check
The case was run again, and every refusal between the gateway and the ledger was read, as was the chat page. A repeat could
still be refused after a revival ([bug 82](bug-82-repeat-after-a-revival.md)); nothing else was found.
