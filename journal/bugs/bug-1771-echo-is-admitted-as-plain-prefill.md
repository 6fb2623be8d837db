# Bug 1771: requests with `echo` are admitted to a long queue

This bug is open. It was found by an independent check of the service's limits.

## How it shows
At the cost of a large mixture, prompts of 8,000 tokens with `echo` and `logprobs` were admitted and then waited up to 70 s. With `n: 16`, most choices had no token after 130 s. A request that cannot start in 5 s should get 429. Other chats were not harmed.

## Cause
The scheduler counts a scored token as three, and scores only 128 in a pass. `ledger/src/placement/admission.rs` prices it as one token of prefill. The ledger also stops counting a prompt as waiting at its first echoed token, and assumes that further choices share a prefill, which echoed ones cannot.

## The cure to try
Give admission and the scheduler one function for a prompt's remaining work, and check every echoed choice.

## Test
`an_echoed_prompt_that_could_not_start_within_five_seconds_is_refused` is expected to fail. It shows the wrong price, which is the first of those causes.
