# Bug 1771: requests with `echo` were admitted to a long queue

It was found by an independent check of the service's limits.

## How it showed
At the cost of a large mixture, prompts of 8,000 tokens with `echo` and `logprobs` were admitted and then waited up to 70 s. With `n: 16`, most choices had no token after 130 s. A request that cannot start in 5 s should get 429. Other chats were not harmed.

## Cause
The scheduler counted a scored token as three, and admission counted it as one. The ledger also stopped counting a prompt as waiting at its first echoed token, and assumed that further choices share a prefill, which echoed ones cannot.

## Fix
Both now take the weight from `LoadReport::scoring_weight`. A prompt waits until its echo ends, and a long echo counts the whole of those ahead of it.

With real processes and sixteen such requests at once, 15 of 31 had waited over 30 s, and the longest 62 s. Afterwards the median wait was 8 s and the longest 9 s, on a crowded machine.

## Cost
Fewer such requests are admitted: 21 in that run.

## Bug 2172: the first fix refused requests that 0.4.0 answers
That fix also demanded that each echoed choice could start in time. An independent check then got 400 from an idle cluster for four choices of 1,100 tokens, and a 429 that no retry cured from a busy one.
A request is now judged by its first choice on each anchor, as before. Its later choices may still wait long, but only for the work that it asked for, and that work counts against later requests. The real runs above had the first fix.

## Tests
`an_echoed_prompt_that_could_not_start_within_five_seconds_is_refused`, and those in `ledger/src/tests/echoed_prompts.rs`.
