# Bug 20: `previous_response_id` dropped an assistant's message

## How it showed
A turn that named an earlier response had a shorter prompt than the same history spelt out. It needed two assistant messages in a row, and then a call.

## Cause
Calls are merged into the assistant's message before them. A stored input, which is merged already, was merged again, and that discarded
the content of a message that had calls.

## Fix
A stored input is taken as it is. Only the items that follow it are merged.

## Test
`an_id_continues_assistant_messages_in_a_row_as_the_history_spelt_out_does`.

## Independent check
It read how stored inputs, outputs and quoted items are merged, and found no other way to lose a message.
