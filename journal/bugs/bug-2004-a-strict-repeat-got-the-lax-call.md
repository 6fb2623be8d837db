# Bug 2004: a repeat that made its tool strict got the lax call

**Found by** an independent check of the clients.

**How it showed.** A chat was repeated under its `Idempotency-Key` with `"strict": true` added to a tool. It got the first reply, whose call broke the schema. A repeat could also change `cache_salt`.

**Cause.** Neither field was in any digest.

**Rule and fix.** Both are in the digest of [bug 1750](bug-1750-a-changed-request-got-the-old-reply.md). So is whether a message's thinking is shown, which had the same fault.

**Tests.** `a_repeat_cannot_change_what_is_nested_in_a_field`.
