# Bug 111: beside private chats, short replies can take over 1.14 times as long as with no drafts

This was fixed by [charging each draft token for the prefill that it brings](../one-rule.md#promise-4). Its tests pass, and now also compare runs with the same arrival times. What follows was written while it was open.

It is what was left of [bug 70](bug-70-private-chats-and-selective-peers.md). With 96 clients it can pass the 1.2 of promise 4 too.

## How it showed
An independent check rehearsed replies of 32 tokens with `selective` peers, and 30% of the chats private. With each of two seeds, TPOT at p99 was 1.16 times
that with no drafts, where the scheduler promises 1.14. It was 1.19 and 1.20 at efa2275. With no private chats, one seed gave 1.06.

## Cause
Placement sent more prompts to the anchors that had no private stream, as in [bug 121](bug-121-a-few-private-chats-crowd-other-anchors.md). A stream's slack compares with its own anchor's passes, so it did not see that.

## Fix
That of bug 121, which nearly mends this load with no change to the scheduler. The test's seed and eleven others now give 1.07 to 1.11 at p99.
The slowest of a run's 1,500 replies took 1.03 to 1.19 times as long as the slowest with no drafts. Those are different replies among different neighbours, so that figure does not isolate what drafts cost.

## Test
`short_replies_beside_private_chats_stay_within_their_slack`. The same test `..._with_another_seed_too` passes since the fix of bug 244, but only just. `..._with_a_third_seed_too` passes since the fix of bug 311, at 1.127.

The two tests `..._among_96_clients` were expected to fail, and now pass with their seeds and limits unchanged. That is luck, since the fix of bug 355 alone moves those seeds under their limits without helping this load on average.
Two tests with other seeds are expected to fail in their place: `short_replies_beside_private_chats_stay_within_their_slack_in_a_burst_of_prompts` and `..._keep_promise_4_in_a_burst_of_prompts`.
`peers_bring_prompts_no_faster_than_private_chats_can_bear` gives 1.25 without the pacing that is described below, and 1.18 with it.

## Cost
That of bug 121. With the pacing and 600 honest peers, TPOT moved by under 1% at the peak with a tenth of the chats private, and with 12 clients and 30% private (one seed each).
Where one draft token costs over 14% of a pass, an anchor with no draft model verifies none of its peers' tokens while a private stream decodes there.

## Independent check
Of 27 more seeds, 26 gave 1.04 to 1.11 at p99, and one gave 1.143. So the bug is rarer and smaller, but still open. Placement allows an anchor 5% more prefill on top of a stream's slack of 14%,
so it cannot guarantee the lower figure.

A later check rehearsed 64 fresh seeds with 96 clients. About a third gave over 1.14, with the fix of bug 311 or without it, and one gave 1.201 either way.

## What was tried since
The later fixes of bugs 121 and 220 concern the anchors' own drafts, which are off in this load, so they change nothing here.
That of [bug 244](bug-244-anchor-takes-up-drafting-too-late.md) does not reach the cause either. Eight seeds averaged 1.09 before it and after it. The seed that had given 1.143 now gives 1.138, but one seed of 79 gives 1.144.
Nor does that of [bug 311](bug-311-slower-anchor-is-crowded.md). With 96 clients, three seeds of 14 give over 1.14, and the worst gives 1.159.

Placement's allowance for extra prefill was cut from 5% to 2%. Six seeds that gave 1.06 to 1.143 at p99 then gave 1.02 to 1.09, and the median was up to 5% slower. But four of placement's tests failed,
because an anchor with no peers or with private streams was no longer spared. One is `the_anchor_with_the_private_streams_runs_fewer_streams_and_gives_up_its_peers`. The change was taken out.

## Pacing the peers' drafts
A record of every pass with 96 clients showed a second cause. Slack pays for the prompts that drafts bring sooner only when those come, about a second later. Until then every stream has slack, so an anchor's streams gain up to 1.6 tokens a pass.
A burst of prompts follows, and barring drafts no longer helps. The slowest replies bore 31 ms of prefill a pass, against 21 with no peers.

So beside a private stream, an anchor with no draft model now charges each of the peers' tokens for that prefill in advance (`Scheduler::pace_for_peers`). A pass may spend on both only the slack that it earns.
These are 78 fresh seeds with 96 clients. The figures are TPOT at p99, divided by that with no peers.

| | over 1.14 | over 1.2 | the mean | the worst |
|---|---|---|---|---|
| before | 18 | 1 | 1.11 | 1.23 |
| with the pacing and the fix of bug 355 | 9 | 1 | 1.09 | 1.22 |

On 40 of those seeds, 10 gave over 1.14 before, 11 with the fix of bug 355 alone, and 4 with both. So the pacing halves how often the scheduler's limit is passed, but has not been shown to make a breach of promise 4 rarer.

An independent check rehearsed ten more seeds with the pacing on and off. With it, one gave over 1.14 and none over 1.2. Without it, five gave over 1.14 and two over 1.2. The pacing's test fails without it.
The change to the tests is sound. The two old tests keep their seeds, loads and limits, and now have to pass. Their seeds give 1.08 and 1.15 with no pacing, so they are no evidence for it. The two new ones have the same loads and limits.

In the seed that gives 1.22, one anchor's streams still gained 1.6 tokens a pass for a second. The likely cause is that it had no private stream then, so that nothing paced it. Pacing beside any stream that peers fail has not been tried.
Shortening the prefill of each pass while a stream is out of slack was tried, and taken out. It only moved the wait to the first token: on six seeds, the p99 timed from the request rose from 1.12 to 1.16 times.
