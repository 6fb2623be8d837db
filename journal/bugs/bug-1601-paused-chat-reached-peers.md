# Bug 1601: a private chat reached peers after a pause of a day

## How it showed
A review of the manual's caveats found it. An independent check of the API then ran an anchor's clock fast for 39 hours, and a peer was sent the chat's next turn with its private first question.

## Cause
The record of a private chat expires a day after its last turn, and a chat with no record was open.

## Fix
A private turn leaves no digest, so [its history is never known to be open](../known-histories.md), however much time passes. Keeping records for longer would only have moved the limit.

## Test
`a_private_chat_stays_private_when_it_is_trimmed_or_its_record_has_expired`
