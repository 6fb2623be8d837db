# Bug 1650: two accounts delay every long prompt (open)

**Found by** an independent check of the guards.

**How it shows.** Two accounts whose long prompts are slow to render delay anyone's prompt of over 128 KiB, and three delay any slow one. Patrons at two addresses are enough.

**Cause.** An anchor has only a few threads for such renderings, since each may take much memory. [Bug 176](bug-176-first-slow-prompts-delay-others.md) has what was tried.

**Cure to try.** Let renderings and their tokenizing share a budget of memory, as grammars do.

**Test.** `a_very_long_prompt_does_not_wait_for_the_slow_long_prompts_of_other_accounts`, `a_slow_prompt_does_not_wait_for_the_slow_prompts_of_other_accounts`, `a_quick_prompt_waits_for_two_renderings_at_most_once_the_slow_accounts_have_had_a_turn`, expected to fail.
