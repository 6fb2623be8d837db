# Bug 141: a machine's speed decides whether a very costly schema ends its reply

This is open.

## How it showed
A schema passes its trial, and later needs about 1.2 s of CPU time for one mask. The reply completes in one run, and ends with `schema_too_costly` in another, or after a move to a slower anchor.
The tokens before the error are exact. The more the anchors' speeds differ, the wider the range of such schemas.

Whether a reply completes should depend only on its request, so this breaks T1 in [the list](../docs/verdicts.md). It does not break B1, since the workers that decide are given no drafts.
It was found by reading, and its test supplies the times. No real schema has been tuned to show it.

## Cause
Since the fix of [bug 15](bug-15-drafts-end-a-reply.md), the work of a fresh worker depends only on the grammar and the text. But its limit is in CPU time, which differs between runs and machines.

## What was tried
Two fresh workers must overrun in a row, which makes bad luck rarer. Any other limit on time only moves the edge. A cure must count work instead of time.
llguidance has counts of its own, which are [switched off](grammar-sandbox.md). Using them in fresh workers alone has not been tried.

## Test
`a_reply_ends_alike_on_a_machine_that_is_a_fifth_slower`, which is expected to fail.
