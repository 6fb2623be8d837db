# Bug 15: drafts, a failover or a dead grammar worker ended a reply with `schema_too_costly`

## How it showed
An independent check used a schema whose masks each add over 200 kB to the grammar's worker. With no drafts the reply ran to its 300 tokens. With six
honest peers, or with the anchor's own drafts, it ended with an error after about 250. A failover, or killing the worker, cut a similar reply short.
So peers could change a reply, which breaks the first promise.

## Cause
A reply could exceed a limit once, and failed the second time. But a worker's memory holds the lexer states of every mask that it has computed, those for
drafts included, and a worker was replaced only 128 tokens after it had started. So when the limit was reached depended on drafts and on faults.

## Fix
Exceeding a limit no longer counts against the reply. A newly forked worker then replays the reply and computes its next mask, with no drafts, and the
reply fails only if two such workers fail in a row. Their work depends on the grammar and the text alone.

The reverse matters too: an old worker must not get past a token at which a fresh one would fail, or a failover would still end a reply.
An old worker has done all of a fresh one's work and more, so it is enough that its limits are no higher.
- A worker that has served other replies gets 1 MiB less, because its cache of compiled grammars can hide that much.
- A worker has 1.2 s in its whole life, besides what it earns by replaying. It is replaced before that runs out. A fresh worker may spend all of it in one call.

A reply may now rebuild as often as it needs to, so it is kept out of others' way. Such replies share two of their account's four threads, their workers
get the lowest priority from the third overrun on, and a stream that waits for its mask has no extra weight in the scheduler.
Drafts used to be barred for the rest of the reply after an overrun. Now they are barred for 32 tokens, times the number of overruns.

That left CPU time, which varies between runs and machines, to decide some replies. Since the fix of [bug 141](bug-141-cpu-time-decides-a-costly-reply.md), only counts of memory and work do.

## Test
- `a_reply_whose_worker_fills_again_and_again_completes_whatever_its_drafts_and_failovers`
- `drafts_get_masks_again_some_time_after_they_have_exceeded_a_limit`
- `replies_that_rebuild_or_wait_for_a_worker_leave_threads_for_the_others`

## Cost
A reply's grammar is compiled and replayed again after about each second of its worker's CPU time. A reply whose masks take between 0.11 and 1.2 s
used to fail, and now goes on slowly. One that does fail takes two fresh workers to do so.

## Independent check
The cases with drafts and with a failover were run again on a heavily loaded machine, and held. Reading the session and its limits showed no way for an old worker to get further than a fresh one.
