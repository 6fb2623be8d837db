# Bug 1600: a private chat reached peers once its application trimmed it

## How it showed
A review of the manual's caveats found it, and an independent check of the API reproduced it. A chat asked for privacy in its first turn. In the third, the application left out the first exchange, and a peer was sent the second question.

## Cause
A chat's record is found by its first question. The trimmed chat began with another, so it had no record, and a chat with no record was open.

## Fix
A request with a history is open only if a gateway has served that history as open. [The design](../known-histories.md) has the options and the costs.
Recording a digest of each private exchange was rejected, because a summary or a lost record would still have leaked.

## Tests
- `a_history_that_may_hold_private_text_is_private_whatever_the_request_says`, for all three chat APIs
- `a_private_chat_stays_private_when_it_is_trimmed_or_its_record_has_expired`
- `an_open_chat_stays_open_though_each_turn_goes_at_once_to_another_gateway_and_cell`
