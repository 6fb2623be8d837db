# Bug 569: peers that fail one chat in four slow short replies to long prompts

This was fixed by [charging each draft token for the prefill that it brings](../one-rule.md#promise-4). Its tests pass, and now also compare runs with the same arrival times. What follows was written while it was open.

No token is wrong. The slowest replies take over 1.2 times as long as with no peers, which breaks promise 4. Unlike [bug 495](bug-495-rushed-replies-queue-for-prefill.md), this shows in TPOT, and with as few as 12 clients.

## How it showed
An independent tester of the scheduler's fixes found it with real processes. There were 12 to 48 clients, prompts of 600 to 2,000 tokens, replies of 32 or about 48, and 150 `selective` peers that could reach only one of three anchors.
All figures on this page are TPOT at p99, divided by that with no peers. The bug is older than the fix of bug 495.

With `self_draft` off, the runs gave 1.16 to 1.54, at a load average of about 100 to 200 on 32 cores. With it on, as it is by default, they gave 1.11 to 1.25. Runs on a starved machine gave up to 1.66.
The quieter runs were only just over the limit. One of them gave 1.23, and 1.21 with the same peers on every anchor.

Rehearsals show it too. These have the same peers and replies of 32 tokens, and the anchors do not draft for themselves.

| clients | tokens in a prompt | anchors with peers | seed 1 | seed 2 | seed 1, with the cap below | seed 2, with the cap |
|---|---|---|---|---|---|---|
| 12 | 1,500 | 1 | 1.19 | 1.06 | not run | not run |
| 12 | 1,500 | 3 | 1.26 | 1.25 | not run | not run |
| 24 | 1,000 | 1 | 1.22 | 1.22 | 1.18 | 1.17 |
| 24 | 1,000 | 3 | 1.28 | 1.31 | 1.24 | 1.25 |
| 24 | 2,000 | 1 | 1.28 | 1.19 | 1.31 | 1.19 |
| 24 | 2,000 | 3 | 1.32 | 1.27 | 1.34 | 1.30 |
| 48 | 600 | 1 | 1.12 | 1.15 | not run | not run |
| 48 | 600 | 3 | 1.21 | 1.201 | not run | not run |
| 48 | 1,000 | 1 | 1.28 | 1.10 | 1.26 | 1.09 |
| 48 | 1,000 | 3 | 1.22 | 1.27 | 1.25 | 1.22 |

Twelve rehearsals in which the anchors draft for themselves gave at most 1.03. So the breach with the default settings has been seen only with real processes on a busy machine.

The tests of bugs [355](bug-355-short-replies-to-long-prompts.md#test) and 495 miss it, because their prompts have no system prompt. A `selective` peer takes such a prompt for a probe, and drafts perfectly for it.

## Cause
It is only partly known. With real processes, the favoured anchor was crowded. In the run that gave 1.54, it held up to 17 of the 24 streams, and all 128 streams that migrated went to it. Its slowest replies had no token from a peer.
`best_offer` holds an anchor to the mean number of streams only if it gains less from drafts than the others, which the favoured anchor does not. `move_to_faster_standbys` has no such limit at all.

But crowding is not the whole cause. Rehearsals have no migration, and most are worse with peers on every anchor than on one.
The likely remainder is that the rushed replies bring more prompts, and the replies that the peers fail bear that prefill. Their slack compares with the same anchor's passes, so it would not see all of that. No record of the passes has confirmed this.

## What was tried
Placement was made to avoid any anchor that ran over one stream more than the mean, whatever its speed-up. `move_to_faster_standbys` was made to move no stream to such an anchor.
Of the twelve rehearsals that were repeated with this cap, eight still gave over 1.2, where ten had before. Both tests' loads became slightly worse.
It also failed nine of the ledger's tests, such as those that send a request to its cached prefix, or fewer streams to an anchor with no peers.
A looser cap, of 1.25 times the mean and one more, passed the ledger's tests, but changed nothing in the two rehearsals that were repeated with it.

So both caps were left out. Neither was run with real processes, where streams migrate and a cap might help more.

## Cost
None, since the service has not changed.

## Test
`selective_peers_on_one_anchor_keep_promise_4_for_short_replies_to_long_prompts` and `selective_peers_on_every_anchor_keep_promise_4_for_short_replies_to_long_prompts` are expected to fail. They have 24 clients, prompts of about 2,000 tokens and seed 1.
