# Bug 622 (open): slow prompts delay those of other accounts

It continues [bug 176](bug-176-first-slow-prompts-delay-others.md).

**Test.** `a_short_prompt_does_not_wait_for_the_slow_first_tries_of_many_accounts` is expected to fail. So are three tests beside it.
