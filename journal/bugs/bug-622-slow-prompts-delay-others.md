# Bug 622 (open): slow prompts delay those of other accounts

It continues [bug 176](bug-176-first-slow-prompts-delay-others.md).

**Test.** `a_short_prompt_does_not_wait_for_the_slow_first_tries_of_many_accounts` is expected to fail. So are three tests beside it.

Two more designs were worked through and not built, since each would leave a narrower case.

- **Rendering in slices**, as grammars do, would let a cheap rendering pass costly ones on the same few processors. But parsing tools and tokenizing run in the anchor's process and cannot be suspended, and a short prompt can render as 4 MiB.
- **Start-time fair queueing** would help once each slow account has had a turn, but not before. New slow accounts would also pass busy ordinary ones, which was [bug 377](bug-377-later-slow-prompts-go-first.md).

What is left to try is to run all of `encode_prompt` in the sandbox, in slices and within one budget of memory.
