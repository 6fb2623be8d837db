# Bug 101: one key's log probabilities swamped a gateway's links

This is only partly fixed.

## How it showed
In an independent check with `--cost free`, one key kept asking for 16 choices of 4,000 tokens with 20 alternatives each. The
cluster had six cores of a very busy machine. The anchors closed the gateway's links as silent about every two seconds. Other callers
waited up to 17 s for a token, and a third of them got 503. At the reference cost none failed, and the longest wait was 0.65 s.

## Cause
The anchors made tokens faster than the gateway could take them in. That had two effects:
- A link's task took in one message after another without a break. The links have only two threads, so nothing sent their signs of life.
- Answers to new requests wait on a link behind all the tokens that were sent before them, and the link's buffers hold seconds' worth.

[Backups](bug-77-lost-link-pauses-replies.md) make both likelier, since they double the tokens that a gateway takes in.

## What was tried
A link's task now gives way after each message of tokens. In two more runs no link was closed, but other callers still waited up to
14 s, and over half of them got 503. Curing that would take a limit on the tokens that an anchor has sent and the gateway has not yet taken
in, shared fairly between accounts. That was not built.

On a quieter machine no request failed, and the longest wait was 1.7 s, against 2.4 s and eight closed links without the change. The
program as it was before backups and the links' own threads gave 0.5 s there, but that was another build, so it is no exact control.

## Test
`a_link_still_sends_while_it_has_a_backlog_of_tokens_to_take_in` passes.
`a_gateway_that_is_slow_to_take_in_one_callers_tokens_still_gets_anothers_answer_promptly` is expected to fail.
