# Bug 355: peers that rushed short replies to long prompts slowed the slowest replies

No token was wrong. The slowest replies took over 1.2 times as long as with no peers, which broke promise 4.

## How it showed
An independent check of [bug 244](bug-244-anchor-takes-up-drafting-too-late.md) rehearsed 24 clients with prompts of about 1,000 tokens, replies of about 48, and `selective` peers.
The figures are TPOT at p99, divided by that with no peers. The bug is older than the fixes in the table.

| the anchors draft for themselves | fixes | seeds | how many gave over 1.2 | the worst |
|---|---|---|---|---|
| yes | neither | 5 | 4 | 1.48 |
| yes | that of bug 244 | 8 | 2 | 1.32 |
| yes | those of bugs 244 and 311 | 8 | 1 | 1.23 |
| no | neither | 3 | 1 | 1.26 |
| no | that of bug 244 | 3 | 1 | 1.26 |
| no | those of bugs 244 and 311 | 3 | 0 | 1.00 |

The first fix of [bug 311](bug-311-slower-anchor-is-crowded.md) made it rarer. In an independent check of 24 fresh seeds, ten gave over 1.2 without that fix and five with it.

## Cause
It was that of bug 311. In a record of every pass of the test's seed, the ten slowest replies all ran on one anchor. That anchor had taken up drafting for itself, for about 27 ms a pass,
and its streams gained 3 to 4 tokens a pass where the others' gained 5 to 6. Its replies lasted longer, but placement still gave it nearly a third of the prompts, since prefill outweighs the number of streams in the estimate.

So for 7 s it ran 11 of the 24 streams, where an anchor with no peers runs 8. Its slowest streams were within their slack, which compares with the same anchor's passes.
The rule for an anchor that has fallen behind began only above 1.1 times the mean number of streams and three more, which is about 13 here.

## Fix
An anchor has now fallen behind as soon as it runs more than the mean number of streams, while its measured speed-up is under 0.97 of the mean (`best_offer` in `ledger/src/placement/tpot_estimate.rs`).
With an even share of the streams, an anchor that gains nothing from its peers is about as busy as it would be with none.

These are rehearsals with the anchors drafting. The figures are TPOT at p99, divided by that with no peers. No seed in the second row was used to choose the rule. No bound has been proved.

| | seeds | how many gave over 1.2 | the mean | the worst | the worst, timed from the request |
|---|---|---|---|---|---|
| before | 18 | 5 | 1.05 | 1.29 | 1.33 |
| after | 44 | 0 | 0.78 | 1.07 | 1.07 |

The test's seed now gives 0.93. In one of the 44 runs, the slowest single reply took 1.22 times as long as the slowest with no peers. Those are different replies among different neighbours.

## Cost
TPOT at p50 was 0.57 of that with no peers before, and is 0.58 now. Six seeds with the `trace` lengths and honest peers gave the same p50 as before, and a p99 that was 3% lower.
A request is more often sent away from an anchor that has its prefix cached. In rehearsals with shared prompts or chats of four turns, that added up to a tenth to the prompt tokens that were read.
Rehearsals do not fetch cached blocks from another anchor, as a real cluster does. Nothing was measured with real processes.

## Test
`peers_that_rush_short_replies_to_long_prompts_hardly_slow_the_others`, with its seed, load and limit unchanged.

An independent tester later found that this load (`Dataset::Around`) has no system prompt. So its `selective` peers draft perfectly for every chat and fail none, and the figures for this load say nothing of replies that peers fail.
With a system prompt, similar loads still pass the limit, which is [bug 569](bug-569-selective-peers-slow-short-replies.md).

## Independent check
With the earlier rule, the test's seed gave 1.23 again. Eight fresh seeds in which the anchors do not draft gave at most 0.97.

To crowd an anchor, the drafts of `selective` peers were let through to only one or two anchors, either always or in turn. In 23 such rehearsals, TPOT at p99 was at most 1.17 times that with no peers.
With the earlier rule, two of 18 gave over 1.2. No anchor was starved, since each got about a quarter of the requests or more.
But the favoured anchor draws prompts, so first tokens came up to two thirds later at p99 than with the earlier rule. With many more clients, replies pass the limit when they are timed from the request, which is [bug 495](bug-495-rushed-replies-queue-for-prefill.md). Its fix mended that where peers favour one anchor and fail no chat. Peers that favour one anchor and fail some chats can still crowd it, as in bug 569.

One seed each of the peak, with the anchors drafting, without, and with a tenth of the chats private, moved TPOT by under 1%. In `scripts/attacks`, the four `caller` cases and the six `bounded selective` cases with short replies held. The other cases were not run.

The rule only orders the anchors that have room, and it never avoids the one with the fewest streams. So it refuses no request, and does not keep streams from an anchor that has just returned. That was read from the code,
since rehearsals have no admission, no failures and no migration.
