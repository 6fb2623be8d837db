# Bug 1752: a header of 0 switched the assistant on

**Found by** an independent check of a record of requests under faults.

**How it showed.** With `X-Draftmesh-Assistant: 0` or `false`, a key's chat got the system prompt and passages.

**Cause.** The gateway asked only whether the header was there. It did the same for `X-Draftmesh-Superseded`.

**Rule and fix.** One function reads both, and `X-Draftmesh-Progress`. It refuses a value that it does not know.

**Tests.** `only_a_header_that_says_so_switches_the_assistant_on_and_a_repeat_cannot_switch_it`.
