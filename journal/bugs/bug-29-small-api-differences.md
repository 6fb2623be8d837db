# Bug 29: three answers differed from the API document

## How it showed
With tools or reasoning, a `starting_after` beyond the end got 200 and an empty stream. `text_offset` was too small after text that was held
back for a stop string. With tools, a response left out the log probabilities of the tokens before its first text.

## Cause
The number of events was checked only where it follows from the number of tokens. The offset counted the characters that had been released,
and not those that had been decoded. Log probabilities were dropped while no message was open.

## Fix
The gateway goes through the committed tokens before it answers such a resume, and gives 400 if they make too few events. The offset includes
held text. Log probabilities wait for the message to open, unless their tokens turn out to be reasoning.

## Test
`resuming_beyond_the_latest_event_is_refused_when_there_are_tools_too`, `text_offsets_count_text_that_was_held_back` and
`a_message_has_the_log_probabilities_of_tokens_whose_text_was_held_back`.

## Cost
Such a resume gets its headers only once the gateway has read the tokens that the client has seen.

## Independent check
It read the three changes, with replies that are cancelled or fail during a resume, and found nothing more.
