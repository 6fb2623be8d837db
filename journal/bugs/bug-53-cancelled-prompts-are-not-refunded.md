# Bug 53: cancelled prompts were never refunded

## How it showed
With a slow model, a key sent nine long prompts and hung up on each after half a second. Its next requests, of one word each, were accepted and then got no token
for over a minute.

## Cause
An account's virtual clock was moved on by a whole prompt when its prefill began, and nothing was given back if the prompt went away. The ledger cannot see
that clock, so it admitted requests that the scheduler then deferred.

## Fix
The scheduler counts the tokens that passes really take of each prompt. When the prompt is cancelled, moves away or ends, the rest is refunded. A token counts
when its pass is planned, so cancelling in the middle of a pass gains nothing.

An account that has no prompt in progress also never owes more than its burst. So a request that the ledger admits to an empty queue can always begin at once.

## Test
`prompts_that_were_cancelled_do_not_delay_their_accounts_later_ones`. `an_account_pays_for_what_was_prefilled_before_it_cancelled` guards against refunding too much.

## Independent check
The case was run again on a heavily loaded machine, and the later requests each waited 0.2 s.
