# Bug 244 (open): after very good peers, an anchor takes up its own drafting too late

No token is wrong. The slowest replies take over 1.2 times as long as on the same anchor with no peers, which breaks promise 4.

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
A record of every pass showed an anchor that left its draft model idle while its streams gained about one token a pass.

`Scheduler::plan_drafts` prices a delay by the tokens that streams have lately gained from a pass. Very good peers raise that running average to between 4 and 7. When their drafts stop, it takes about 40 passes to fall,
and until then a draft pass seems several times dearer than it is.
- In the first load, a stream that was out of slack barred the peers' drafts for all the others. That lasted 2 s before the anchor drafted, and by then 54 of its 61 streams were short of slack.
- In the second, a lone stream had no draft at all for over 35 passes.

Slack does not prevent this, since it compares with having no drafts, and not with the anchor's own.

## What was tried
`Averages` also kept the tokens a pass that needed no peer. The price was multiplied by that figure plus the peers' tokens now on offer, divided by all the usual tokens a pass, but never raised. That changes nothing for an anchor with no peers.

It mended the second load, whose three bad seeds then gave 0.95 to 1.00. But three of the first load's seven seeds still gave 1.20 to 1.27, and the perfect peers gave 1.69 in place of 1.42.
Counting no peers' tokens while any stream was out of slack gave 1.60 for the test's seed, and also drafting as if there were no peers gave 1.65. So the price is not the first load's whole cause. The changes were taken out.

## Test
Both are expected to fail.
- `a_busy_anchor_drafts_at_once_when_the_drafts_of_very_good_peers_are_barred`
- `a_quiet_anchor_drafts_at_once_when_very_good_peers_fail_a_stream`
