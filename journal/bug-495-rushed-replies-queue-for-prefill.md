# Bug 495 (open): beside peers that rush short replies, requests queue for prefill

No token is wrong. Timed from the request, the slowest replies take about 1.5 times as long as with no peers, which breaks promise 4. TPOT leaves out the wait for the first token, so it does not show this.

## How it showed
An independent check of [bug 355](bug-355-short-replies-to-long-prompts.md) rehearsed that load with 96 clients in place of 24. Prompts had about 1,000 tokens and replies about 48, and each client asked again as soon as its reply ended.
The figures are the time from the request to the last token, for each token, at p99. They are divided by that with no peers.

| peers | the anchors draft for themselves | each seed's figure |
|---|---|---|
| `selective` | no | 1.50, 1.54, 1.40 |
| `selective` | yes | 1.34, 1.26 |
| `fleet-nasty` | no | 1.35 |
| `fleet-all-bad` | no | 1.07 |
| `fleet-600` | no | 1.06 |

In the first run, TPOT was halved at p99, and the median reply took 0.68 times as long as with no peers. But the wait for the first token rose from 0.5 to 3.0 s at p99.
That run gives 1.48 with no rule for an anchor that has fallen behind, so the bug is older than the fixes of bugs 311 and 355. It has not been run with real processes.

## Cause
This is the likely cause, and no record of the passes has confirmed it. Replies end so quickly that their clients bring prompts as fast as the anchors can prefill them. Most clients then wait for prefill instead of decoding.
Only the slack of a decoding stream can bar drafts, so nothing protects a request that still waits. A short reply that waited long cannot make up for it.

The fix of bug 355 can make this worse. Placement avoids an anchor that has fallen behind before it avoids one that is busy with prompts, however long the queue there is.
So peers that draft for only one anchor draw prompts to it. These are single rehearsals in which the drafts of `selective` peers reached only one of three anchors, and the anchors drafted for themselves.

| clients | tokens in a prompt | with the earlier rule | with that fix |
|---|---|---|---|
| 96 | 1,000 | 1.19 | 1.11 |
| 96, with another seed | 1,000 | 1.22 | 1.08 |
| 200 | 1,000 | 1.35 | 1.52 |
| 96 | 2,000 | 1.12 | 1.50 |

In the last two rows, first tokens took 7.5 and 6.3 s at p99, against 4.6 and 4.3 s with the earlier rule. A rehearsal has no admission. A real cluster passes over an anchor that has 5 s of prefill waiting, which should limit the harm.

## Fix
None has been tried. Two are worth trying. The rule for an anchor that has fallen behind could give way when the other anchors' queues are much longer. And the wait for prefill could count against a stream's slack.
The fix of bug 355 was kept, since it mends TPOT under ordinary loads, and the earlier rule broke this limit too.

## Test
`peers_that_rush_short_replies_keep_promise_4_when_the_wait_for_prefill_is_counted` is expected to fail. It is the first run above. No test covers peers that favour one anchor, because the lab has no such peer.
