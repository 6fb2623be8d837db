# Bug 1069: a refusal in one tab stopped the reply in its duplicate

**Found by** an independent check of the clients.

**How it showed.** A proxy answered one request of a duplicated tab with 403. The first tab's reply ended with "You stopped this reply".

**Cause.** The fix of [bug 1039](bug-1039-duplicate-tab-restarts-an-erased-reply.md) told other tabs of every reply that a tab gave up, and not only of those that the patron had stopped.

**Fix.** A refused tab still erases its stream, but tells no other tab to stop. The duplicate starts a new stream with the same seed, and goes on.

**Cost.** The duplicate's reply pauses until the new stream has caught up.

**Test.** "a refusal in one tab does not stop the reply in its duplicate", in `browser/duplicates.test.js`.
