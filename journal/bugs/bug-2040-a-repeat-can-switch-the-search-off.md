# Bug 2040: a repeat can switch the search off, and gets the first reply

This bug is open.

**Found by** reading the code, after [bug 1750](bug-1750-a-changed-request-got-the-old-reply.md) was fixed.

**How it shows.** A request for the assistant is repeated under its `Idempotency-Key`, with `X-Draftmesh-No-Search` added or taken away. It gets the first reply, and not 422.

**Cause.** The header is in no digest.

**What was tried.** Adding it to the digest is one line, and was undone before it ran. The chat page adds the header to a request once its reply has begun, so each of the page's resumes would get 422.

**Next.** Have the page keep the header with each key, as it keeps the body. The digest can then cover it.

**Test.** `a_repeat_cannot_switch_the_search_off`, which is expected to fail.
