# Bug 1702: several choices multiplied the peers that read a prompt

## How it showed
An independent check of the peers set `peers_per_reply` to 1, and asked for eight choices. Eight peers were sent the prompt.

## Cause
Each choice is a stream, and each stream had the whole limit.

## Fix
The choices divide the limit between them, by their rank among the request's streams. That needs no messages between the anchors that own them, which a shared count would.

## Cost
With a limit, some choices of a request get fewer peers or none, even if one peer could have drafted for them all. Nothing changes without a limit.

## Tests
- `the_choices_of_a_request_share_the_limit_on_readers`
- `owners_are_given_each_choice_with_a_rank_of_its_own_even_once_others_have_ended`
