# Bug 983: a response that was cut while it reasoned was no turn of its conversation

An independent check of the clients found it. The next turn had 11 prompt tokens by the Responses API and 13 by the other two, and so another text.

## Cause
A reasoning item added no message, even if nothing else of its reply followed.

## Fix
`Turns` gathers items into messages for ids, references, items and `draftmesh generate` alike. Reasoning that is followed by a user's or system message, or by nothing, is an empty turn of the assistant.
Adding an empty message to the output instead would have renumbered the events of stored responses.

## Cost
Such a turn has another text than in the last release. [Bug 1004](bug-1004-added-reasoning-is-taken-for-a-repeat.md) has its digest.

## Test
`a_reply_is_one_turn_of_the_assistant_wherever_it_was_cut_and_however_it_is_sent_back`.
