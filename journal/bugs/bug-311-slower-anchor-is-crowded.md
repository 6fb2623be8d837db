# Bug 311: beside very good peers, an anchor that fell behind the others was crowded

No token was wrong. The slowest replies took over 1.2 times as long as with no peers, which broke promise 4. The first fix made that rarer and smaller, and no rehearsal has shown it since the second.

## How it showed
The fix of [bug 244](bug-244-anchor-takes-up-drafting-too-late.md) was rehearsed with fresh seeds, 96 clients, replies of 48 tokens and the peers of `fleet-nasty`.
One seed of 24 gave 1.44 times the TPOT with no peers at p99, and the others gave at most 1.05. Before that fix, most seeds of this load gave over 1.2, so it is not known whether this cause was among theirs.

## Cause
In a record of every pass, one anchor drafted for itself and ran 45 to 60 of the 96 streams for over 6 s. Its streams gained over three tokens a pass, and few were out of slack.
But half of each pass was prefill, because the other two anchors ended replies so quickly that their clients sent many more prompts than with no peers.

A record of placement's decisions showed that it went on giving the slow anchor nearly a third of those prompts. That anchor ran about 60 streams and measured no speed-up, and the others ran about 20 each and measured 2.4.
But all three had the same estimate. It credits an anchor for the peers that it has, whatever they achieve, and prefill outweighs the number of streams in it.
A stream's slack compares with its own anchor's passes, so it does not see the crowding, as in [bug 111](bug-111-slack-beside-private-chats.md).

## First fix
A new stream that is not private avoids an anchor that has fallen behind (`best_offer` in `ledger/src/placement/tpot_estimate.rs`). That was one which ran over 1.1 times the mean number of streams and three more, while its measured
speed-up was under 0.9 of the mean. The rule only orders the anchors that have room, so it refuses nothing.

The test's seed now gives 0.66 times the TPOT with no peers at p99. The thresholds were chosen on that seed, for which four looser rules gave 1.01 to 1.23. Six fresh seeds gave 0.64 to 0.72, but none of them had shown the bug.
Two seeds of [bug 355](bug-355-short-replies-to-long-prompts.md) fell from over 1.2 to under it, and a third did not. Six fresh runs with `selective` peers, five of them beside a few private chats, gave 1.01 to 1.14. No bound has been proved.

## Second fix
In the seed that still failed, the slow anchor sat at the rule's threshold for 8 s, with 37 streams decoding where the others had about 25. The fix of [bug 355](bug-355-short-replies-to-long-prompts.md#fix) holds it to the mean.
That seed fell from 1.22 to 0.80. Twenty-two fresh seeds gave 0.62 to 0.99. Only one seed in 40 had failed before, so these alone prove little, and the stronger evidence is that of bug 355's load.

## Cost
For the test's seed, TPOT at p50 rose from 14.1 to 16.6 ms, where it is 27.8 with no peers. A request may be sent away from an anchor that has its prefix cached. Nothing was measured with real processes.

## Test
`an_anchor_that_gains_less_from_very_good_peers_is_not_crowded`, with its seed, load and limit unchanged.
`an_anchor_that_gains_less_is_not_crowded_with_another_seed_either` is unchanged too, and fails without the second fix.

## Independent check
The check of the second fix is [with bug 355](bug-355-short-replies-to-long-prompts.md#independent-check). That of the first rehearsed fresh seeds with the rule on and off. The figures are TPOT at p99, divided by that with no peers.

| load | seeds | over 1.2, off | over 1.2, on | the worst, off | the worst, on |
|---|---|---|---|---|---|
| this bug's | 40 | 3 | 1 | 1.50 | 1.22 |
| the same with 200 clients | 4 | 1 | 0 | 1.32 | 1.10 |
| that of bug 355 | 24 | 10 | 5 | 1.39 | 1.34 |
| `selective` peers, and 2% of chats private | 16 | 0 | 0 | 1.18 | 1.18 |
| that of bug 111, with 96 clients | 64 | 1 | 1 | 1.201 | 1.201 |

So the rule helps on seeds that it was not chosen for, but it left this bug open. On this bug's load, the rule cost 1% at p50 on average.
Single seeds moved both ways, but none that kept promise 4 without the rule broke it with the rule. Two or three seeds each of the peak, a quiet hour, sparse peers and shared prefixes gave the same figures either way.
No request was refused. Rehearsals move no running stream, so they do not show whether the rule and migration can work against each other.

The change to bug 111's tests is sound. Seed 562 kept its load and its limit and now has to pass, and the new test has the same limit. It fails with the rule or without it.
