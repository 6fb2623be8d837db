# Prompts, and a chat's history

**The problem.** Prefilling prompts takes a seventh of an anchor's time at `peak`, and no peer can help with it. If a
long prompt is prefilled in one pass, it stalls every other stream. If prompts are prefilled in order of arrival, it
delays every short one behind it.

A pass reads up to 768 prompt tokens, shortest prompt first, and a waiting prompt counts as 2,000 tokens
shorter each second. At `peak` the wait for a first token is 140 ms at p50 and 350 to 450 ms at p99,
against 100 ms at p50 with no peers. The difference is two longer passes: the one that is running when the
request arrives, and its own. `draft_ms` bounds it.

**An option not taken.** The slowest streams when `quiet` are short replies to long prompts, because a
peer needs a second to read what the anchor reads in a tenth of one. Reading long prompts more slowly
would hide that second before the first token, where time per token does not count it, and would stay
inside the benchmark's limits. No patron would get a reply any sooner, so it was not done.

## A chat's history

A finished turn's cache stays on a shelf until its room is needed or it is erased, or for five minutes. The ledger
sends the next turn to the same anchor unless that is clearly busier, and the anchor prefers the peer
that still holds the text. Only the same caller's same chat can reuse a cache, so timing tells no one
what others have asked. Sharing the twenty system prompts would save under ten tokens in three hundred.

Both arms have this. Without it, `chat` with no peers read four times as many prompt tokens and took
82 ms a token (one run, on a busy machine). With it, that is 61 ms, and the mesh gives 1.72 / 1.55 and
1.72 / 1.62.
