# Bug 1004: a request with added reasoning was taken for a repeat

**Found by** an independent check of the fix of bug 983, before any release had it.

**Cause.** Reasoning could now add a turn to the prompt, but the request's digest still left it out.

**Fix.** The digest covers reasoning wherever it makes a turn.

**Cost.** Such a request that 0.2.0 began gets 422 if it is repeated after the upgrade.

**Test.** `reasoning_that_adds_a_turn_makes_another_request`.
