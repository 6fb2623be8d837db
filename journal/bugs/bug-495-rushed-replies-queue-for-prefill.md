# Bug 495: beside peers that rush short replies, requests queue for prefill

This was fixed by [charging each draft token for the prefill that it brings](../one-rule.md#promise-4). Its tests pass, and now also compare runs with the same arrival times. What follows was written while it was open.

No token is wrong. Timed from the request, the slowest replies took up to twice as long as with no peers, which breaks promise 4. Since the fix, they take up to 1.3 times as long, and pass the limit under the heaviest loads, or [those of a later check](#independent-check). TPOT leaves out the wait for the first token, so it does not show this.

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
That run gives 1.48 with no rule for an anchor that has fallen behind, so the bug is older than the fixes of bugs 311 and 355.

## Cause
Replies end so quickly that their clients bring prompts about as fast as the anchors can prefill them. A record of every pass of the first run confirmed that. Each pass prefilled about 2,400 tokens,
about 12,000 were waiting on every anchor, and a third of the clients had no token yet. The eight slowest replies had 24 to 36 tokens, and had waited 2.3 to 3.4 s for the first.
Only the slack of a decoding stream can bar drafts, so nothing protects a request that still waits. A short reply that waited long cannot make up for it.

The fix of bug 355 made this worse. Placement avoids an anchor that has fallen behind before it avoids one that is busy with prompts, however long the queue there is.
So peers that draft for only one anchor draw prompts to it. These are single rehearsals in which the drafts of `selective` peers reached only one of three anchors, and the anchors drafted for themselves.

| clients | tokens in a prompt | with the earlier rule | with that fix |
|---|---|---|---|
| 96 | 1,000 | 1.19 | 1.11 |
| 96, with another seed | 1,000 | 1.22 | 1.08 |
| 200 | 1,000 | 1.35 | 1.52 |
| 96 | 2,000 | 1.12 | 1.50 |

In the last two rows, first tokens took 7.5 and 6.3 s at p99, against 4.6 and 4.3 s with the earlier rule. A rehearsal has no admission. A real cluster passes over an anchor that has 5 s of prefill waiting, which should limit the harm.

## Fix
While an anchor has a long backlog of prompts, it paces its peers' drafts as it does [beside a private stream](bug-111-slack-beside-private-chats.md#pacing-the-peers-drafts), and drafts for itself as if it had no peers.
A backlog is long if it has over two requests, over 0.14 for each decoding stream, and more prefill than six tokens of a reply take (`scheduler/backlog.rs`).
The patrons at one address count as one request, so that they cannot take the peers' drafts from everyone else.

That also removes what the fix of bug 355 had added, with no change to placement. An anchor whose peers are paced no longer gains much more than the others, so they do not seem to have fallen behind.
These rehearsals have `selective` peers and replies of about 48 tokens. Each row gives the worst of three seeds, none of which was used to choose the thresholds. The figures are as in the first table.

| clients | tokens in a prompt | anchors with peers | the anchors draft for themselves | before | after |
|---|---|---|---|---|---|
| 24 | 4,000 | 3 | no | 1.42 | 1.12 |
| 48 | 2,000 | 3 | no | 1.48 | 1.08 |
| 96 | 1,000 | 3 | no | 1.68 | 1.15 |
| 96 | 1,000 | 3 | yes | 1.39 | 1.12 |
| 200 | 1,000 | 3 | no | 1.87 | 1.202 |
| 400 | 1,000 | 3 | no | 2.01 | 1.31 |
| 200 | 1,000 | 1 | yes | 1.59 | 1.09 |
| 96 | 2,000 | 2 | no | 1.87 | 1.23 |

Of those 24 runs, 21 gave over 1.2 before, and five do now. Three of the five have 400 clients. So the bug is smaller and rarer, but still open. TPOT at p99 was at most 1.04 times that with no peers.
The thresholds are fixed, and do not measure the wait that requests would have with no peers. No bound has been proved.

## What else was tried
Placement was made to avoid an anchor whose backlog was much longer than the shortest. Where peers favoured one anchor, a margin of 12 passes gave 1.00 to 1.13, and one of 20 gave 1.34 to 1.46.
A margin of six crowded the other anchors, so that TPOT at p50 was 1.21 times that with no peers. It did not help where every anchor had peers, and a margin of 12 added little to the pacing, so the rule was left out.

Pacing from a shorter backlog changed single seeds of bug 111's load in both directions. The threshold of six tokens was chosen to leave that load's tests as they were.

## Cost
Under these loads, `selective` peers now speed the other replies up less. In the first run, the median reply takes 0.77 times as long as with no peers, where it took 0.68.
These are single rehearsals with the honest peers of `fleet-600`. The figures are TPOT, divided by that with no peers.

| load | the anchors draft for themselves | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|---|
| the peak | no | 0.707 | 0.707 | 0.754 | 0.754 |
| the peak | yes | 0.867 | 0.867 | 0.862 | 0.862 |
| 96 clients, with this bug's lengths | no | 0.734 | 0.734 | 0.870 | 0.886 |
| 96 clients, with this bug's lengths | yes | 0.948 | 0.961 | 0.975 | 0.980 |
| 48 clients, with the `trace` lengths | yes | 0.912 | 0.904 | 0.925 | 0.874 |

A key that sends many prompts at once can now cause its anchor's peers to be paced for the other callers too. That was not measured.

## Test
`peers_that_rush_short_replies_keep_promise_4_when_the_wait_for_prefill_is_counted` is the first run above, with its seed, load and limit unchanged. It gave 1.50, and now gives 1.05.
The two tests `peers_that_favour_one_anchor_draw_no_queue_...` have peers that join one anchor and stay there. Without the fix, their loads give 1.60 and 1.41.
`peers_that_rush_short_replies_keep_promise_4_when_400_clients_wait_for_prefill` is expected to fail.

These tests use `Dataset::Around`, which has no system prompt. So their `selective` peers draft perfectly for every chat and fail none, as they do in the tables above. Peers that do fail some chats cause [bug 569](bug-569-selective-peers-slow-short-replies.md).

## Independent check
An independent tester ran the fix with real processes, at a load average of 90 to 230 on 32 cores. The peers' share of the tokens fell from 0.82 to about 0.68. Timed from the request, p99 was 0.98 to 1.04 times that with no peers.
All 44 cases of `scripts/attacks` held, and 3,778 replies matched those of `generate`.

But 48 patrons at one address, who count as one request, gave 1.25 and 1.17. Rehearsals of four-turn chats with 96 clients and `selective` peers gave 1.16 to 1.25, as they did before the fix.
