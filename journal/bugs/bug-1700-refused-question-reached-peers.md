# Bug 1700: a private question that was refused reached peers with the next turn

## How it showed
An independent check of the API sent a private question with a key that was at its `--at-once`, and got 429. It then sent that question and a second one, as an application does when its user writes again. A peer was sent both.

## Cause
A chat's level is recorded only when a turn is admitted.

## Fix
Two messages of the user's in a row are [an unknown history](../known-histories.md), and run as private. Recording the level of a refused request was rejected: a 503 cannot be recorded, and a flood of refusals would fill the records' room.

A refused question that is sent again by itself must ask for its level again. Nothing tells it from a new question, and SECURITY.md says so.

## Tests
- `a_history_that_may_hold_private_text_is_private_whatever_the_request_says`
- `an_unknown_history_makes_no_record_of_a_private_chat_and_its_repeat_finds_the_same_reply`
