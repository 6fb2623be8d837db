# Bug 244: after very good peers, an anchor took up its own drafting too late

No token was wrong. The slowest replies took over 1.2 times as long as on the same anchor with no peers, which broke promise 4. The first load below could still break it, rarely and for
another reason, which was [bug 311](bug-311-slower-anchor-is-crowded.md).

## How it showed
An independent check of bugs [220](bug-220-liars-slow-one-anchor.md) and [121](bug-121-a-few-private-chats-crowd-other-anchors.md) rehearsed anchors that draft for themselves.
The figures are TPOT at p99, divided by that with no peers. The median was never slower.

| load | peers | seeds | how many gave over 1.2 | the worst |
|---|---|---|---|---|
| 96 clients, replies of 48 tokens | `fleet-nasty` | 7 | 6 | 1.40 |
| 3 clients, long replies | `selective` | 11 | 3 | 1.33 |

The first load needs no lie: 600 peers that draft perfectly gave 1.42, and 1.21 times the TPOT with no drafts at all. The ordinary peers of `fleet-600` gave 0.96.

The bug is older than those fixes. With them switched off, the second load gave over 1.2 for one seed of the eleven. The first, with private chats and schemas added, gave 1.61 and 1.31 for two seeds, against 1.38 and 1.07 with them.

## Cause
A record of every pass showed three causes.

- **The bar on peers' drafts made things worse.** Very good peers end replies sooner, so over half of each pass is prefill, of which the baseline is charged only a quarter. A new stream that got no draft was out of slack after two such passes.
  It then barred the peers' drafts for every stream, its own included, although verifying them cost only 6 ms of a pass of 70 ms. Each stream now gained one token a pass, and within a second 16 of 40 were out of slack.
- **A delay was priced by tokens that were no longer coming.** `Scheduler::plan_drafts` used the running average of the tokens that a stream gains from a pass. Very good peers raise it to between 4 and 7, and it takes about 40 passes to fall.
  Until then a draft pass seemed several times dearer than it was, so the draft model stayed idle. That was the whole cause in the second load.
- **The anchor drafted in vain.** Once it did draft, it had many texts to read, and that time was deducted from what it might spend on verifying. It drafted for 56 streams in 26 ms, and then verified 12 tokens.

## Fix
All three parts are in `speculation/src/scheduler`.
- A stream with less slack than two passes take may catch up by its peers' drafts (`Scheduler::catch_up`). Those are limited as before, except that the limit does not count the prefill which earlier drafts brought sooner.
  So a stream whose slack went on the drafts themselves still bars all peers, and streams that are ahead are still barred, which stems the prompts.
- The price of a delay counts peers' tokens only as far as they are on offer for the next pass (`Averages::weighted_tokens_given`). The offer includes the one token that needs no draft, so up to one token a pass is still counted after peers have stopped.
- While a stream is out of slack, verifying the anchor's own drafts may take half of what one level of them should save, however long drafting took.

These are rehearsals. The figures are TPOT at p99, divided by that of the anchors with no peers before the fix. No bound has been proved.

| load | peers | seeds before | the worst before | seeds after | the worst after |
|---|---|---|---|---|---|
| 96 clients, 48 tokens | `fleet-nasty` | 8 | 1.40 | 32 | 1.44, which is bug 311 |
| 96 clients, 48 tokens | 600 perfect ones | 8 | 1.42 | 36 | 0.77 |
| 96 clients, 48 tokens | 600 perfect ones that all begin to lie at once | 4 | 1.41 | 15 | 1.08 |
| 96 clients, 48 tokens, 2% private | `selective` | 8 | 1.14 | 8 | 1.13 |
| 48 clients, 32 tokens | `selective` | 3 | 1.02 | 3 | 1.02 |
| 3 clients, long replies | `selective` | 8 | 1.30 | 8 | 1.14 |

In the first row, seven seeds of eight gave over 1.2 before, and their mean was 1.25. One of 32 does now, and the mean is 0.78.

## What was tried and taken out
- The second part alone mended the second load, but gave up to 1.91 in the first. The first two parts together gave up to 1.44.
- Drafting for every stream as if there were no peers, while any was out of slack, gave 1.43 with the first two parts.
- Letting a stream that could catch up count on its peers gave 1.20 with `selective` peers and replies of 32 tokens, against 1.02. The anchor went on from the peers' tokens, and that used up the time for verifying them.
  Narrower forms of that change gave 1.38 and 1.50 for some seeds.

## Cost
In rehearsals of the peak with 600 peers, TPOT moved by under 1% at p50 and at p99, with the anchors' own drafts (two seeds) and without them (one seed).
With 12 clients, 600 peers and the anchors' own drafts, TPOT rose by 3% at p50 and by 5% at p99 (two seeds). The likely cause is that the anchor now drafts where waiting for a peer would have paid.

A stream whose slack went on prefill now also bears the drafts of other streams that are behind, up to its tolerance. The third part lets a pass spend more on the anchor's own drafts while a stream is out of slack,
which is when [bug 245](bug-245-own-drafts-that-turn-costly.md) has its smaller reserve. That bug's table was not measured again.

## Test
- `a_busy_anchor_drafts_at_once_when_the_drafts_of_very_good_peers_are_barred`
- `a_quiet_anchor_drafts_at_once_when_very_good_peers_fail_a_stream`
- `prefill_that_took_a_streams_slack_bars_peers_drafts_only_for_the_streams_that_are_ahead`
- `peers_tokens_are_expected_only_while_they_are_on_offer`
- `streams_with_no_slack_have_all_that_the_anchor_drafted_for_them_verified`, which now also has a case in which drafting took long
- `streams_that_catch_up_spend_no_more_than_one_token_earns` and `the_waste_cap_stops_the_wrong_drafts_of_a_stream_that_is_catching_up`
- `catching_up_keeps_to_its_allowance_and_to_what_the_anchors_own_drafts_leave_of_the_limit`
- `the_pass_that_gives_a_stream_its_first_token_excuses_none_of_its_time`
- `the_anchor_drafts_as_soon_as_very_good_peers_offer_nothing`
- `what_peers_offer_is_averaged_by_weight_and_leaves_out_the_anchors_own_drafts`

## Independent check
It looked for a load in which `selective` peers could abuse the catching up, with fresh seeds and with the fix switched on and off. It tried long prompts, 200 clients, private chats, schemas, a fast model and one that pays for every token.
Only long prompts with short replies gave over 1.2 at p99, and they did so more often with the fix off. That is [bug 355](bug-355-short-replies-to-long-prompts.md).
Single seeds moved both ways: with the `trace` lengths, one went from 0.52 to 1.198, and another from 1.27 to 0.50. Most other loads were run with one seed, and drafts that suddenly turn costly were not tried.

The change to bug 111's tests is sound. Seed 502 kept its load and its limit and now has to pass, and a further seed showed that the bug was still open.

A second check switched off fifteen pieces of the fix, one at a time, and ran the scheduler's unit tests. The three unit tests that came with the fix each failed without their part. Nine pieces failed no unit test, and the last six tests above were added for eight of them.
The ninth still has no unit test: the line of `Engine::advance` that hands a pass's extra prefill to its streams. The rehearsals were not run without it.

That check also found that the offer includes the token that needs no draft, although it is compared with an average that does not. So when very good peers stop, a draft pass can still seem twice as dear as it is.
All the figures above were measured that way, and no load is known in which it breaks promise 4, so only the comments were corrected.
