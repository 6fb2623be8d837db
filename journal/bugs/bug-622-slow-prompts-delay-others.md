# Bug 622 (open): slow prompts delay those of other accounts

It continues [bug 176](bug-176-first-slow-prompts-delay-others.md).

**Test.** `a_short_prompt_does_not_wait_for_the_slow_first_tries_of_many_accounts` is expected to fail. So are three tests beside it.

Two more designs were worked through and not built, since each would leave a narrower case.

- **Rendering in slices**, as grammars do, would let a cheap rendering pass costly ones on the same few processors. But parsing tools and tokenizing run in the anchor's process and cannot be suspended, and a short prompt can render as 4 MiB.
- **Start-time fair queueing** would help once each slow account has had a turn, but not before. New slow accounts would also pass busy ordinary ones, which was [bug 377](bug-377-later-slow-prompts-go-first.md).

## Two designs that were built, and failed
Both were built in `FairQueue`, run alone and together against the tokenizer's tests, and taken out.

- **One budget.** The four queues had no fixed threads. Each rendering reserved its heap limit, 2 or 32 MiB, from a shared 192 MiB, in the order of arrival.
- **A spare thread.** Each queue had one more thread, only for accounts that were new or whose last turn had taken under 50 ms. That allows 68 MiB more heap.

This is the longest wait of ten quick prompts, in seconds of simulated time, while other accounts kept sending. No real processes were run.

| the prompt | beside | today | one budget | a spare thread | both |
|---|---|---|---|---|---|
| short | 30 accounts' first tries of 0.15 s | 0.29 | 0 | 0.29 | 0 |
| short | 200 accounts' first tries of 0.15 s | 2.39 | 0.29 | 2.24 | 0.29 |
| short | 30 accounts' slow renderings of 0.5 s | 0 | 2.49 | 0 | 0 |
| very long | 30 new accounts' long renderings of 0.5 s | 7.49 | 2.49 | 4.99 | 1.99 |
| very long | the same, after 45 s | 0.49 | 0 | 0 | 0 |

One budget meets this bug's own test, but six slow renderings then take all of it. That brought back bug 176, and `an_ordinary_prompt_is_served_before_any_slow_one_ends_and_then_all_those_are` failed.
The spare thread met none of the four tests, since new slow accounts take it too. It also failed the test of bug 377: prompts of 0.1 s lost the spare thread after their first turn, and waited 0.5 s in place of 0.3 s.
Together they meet one of the four tests, and still fail that of bug 377. They would also let 96 prompts be tokenized at once in the anchor's process, and 58 at once made running replies four times slower in the attempt on bug 176.

What is left to try is to run all of `encode_prompt` in the sandbox, in slices and within one budget of memory.
