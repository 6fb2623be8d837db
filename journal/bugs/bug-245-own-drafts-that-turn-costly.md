# Bug 245 (open): an anchor's own drafts keep too small a reserve against wrong costs

The anchor's own drafts must now [fit in every stream's slack](../bounding-own-drafts.md). The last failing test [now passes](../costly-drafts.md). What is left is a cost that cannot be told from noise,
in a batch far larger than any that the anchor has run. What follows was written before that.

No token is wrong. It needs a pass whose drafts suddenly cost far more than the anchor expected, as [bug 71](bug-71-short-replies.md) does.

## How it showed
An independent check of [bug 121](bug-121-a-few-private-chats-crowd-other-anchors.md) gave a draft model to the anchor of the tests in which draft tokens suddenly cost ten times more. Those tests had none.
Each figure is the worst of six seeds, for one stream and a draft model that is right four times in five.

| reply, in tokens | compared with | without bug 121's smaller reserve | with it |
|---|---|---|---|
| 8 | the same anchor with no peers | 1.00 | 1.37 |
| 8 | no drafts | 1.21 | 1.66 |
| 16 | the same anchor with no peers | 1.01 | 1.08 |
| 16 | no drafts | 1.24 | 1.31 |
| 32 | no drafts | 1.20 | 1.18 |

An anchor with no peers lost nearly as much against having no drafts: 1.59 times for 8 tokens, and 1.41 for 16. With four streams of 8 tokens it was 1.84.

The smaller reserve made the bug worse, but is not its only cause. Without it, four streams of 8 tokens and a draft model that is right half the time took 1.33 times as long as with no peers.
Replies of 32 tokens with that draft model took 1.27 times as long as with no drafts, with the smaller reserve or without it.

## Cause
`Scheduler::budget` let every pass spend on the anchor's own drafts half of what one level of them should save. That held whether or not any stream was out of slack. At ten times the cost it is about four passes,
and a reply of 8 tokens can spare under two.

The older part was traced for the third row of the second table below, after the first two parts of the fix of [bug 244](bug-244-anchor-takes-up-drafting-too-late.md). That row then gave 1.25.
Each of the six waves with peers verified one draft token, which was accepted and added 103 ms. Those with no peers verified none, and their last stream took about 456 ms. So one token was enough to break the limit.
The two anchors also cut the prompts into different chunks, so with peers the four streams ran together for a pass longer, which explains about a quarter of the difference.
The reserve is sized to spend the whole 20%, by the length of the usual pass, so it leaves nothing for that, or for passes that shorten as other replies end.

## Fix of one part
`Scheduler::budget` now grants the smaller reserve only while a decoding stream has no slack left. Granting it while a stream has less slack than one pass takes, or than one level of drafts saves,
was tried too. The reply of 8 tokens then took 1.37 and 1.50 times as long as with no peers.

Each figure is the worst of six seeds. The last three columns say when the smaller reserve is granted.

| streams | tokens | the draft model is right | peers lie | compared with | in every pass | now | never |
|---|---|---|---|---|---|---|---|
| 1 | 8 | 80% | 90% | no peers | 1.37 | 0.93 | 1.00 |
| 1 | 8 | 80% | 90% | no drafts | 1.66 | 1.12 | 1.21 |
| 4 | 8 | 50% | 50% | no peers | 1.61 | 1.33 | 1.33 |
| 4 | 16 | 50% | 10% | no peers | 1.38 | 1.36 | 1.36 |
| 4 | 16 | 50% | 90% | no peers | 1.25 | 1.25 | 1.12 |
| 1 | 16 | 50% | 90% | no peers | 1.22 | 1.22 | 1.18 |
| 1 | 16 | 80% | 90% | no drafts | 1.31 | 1.31 | 1.24 |
| 1 | 32 | 50% | 90% | no drafts | 1.28 | 1.28 | 1.14 |
| 1 | 8 | 80% | there are none | no drafts | 1.59 | 1.59 | 1.21 |
| 4 | 8 | 80% | there are none | no drafts | 1.88 | 1.58 | 1.66 |

## What is still open
- The older part is unchanged, as the third and fourth rows show. No fix for it has been tried.
- The smaller reserve still does harm where "now" is above "never". The likely cause is that one costly pass puts a stream out of slack, which grants the smaller reserve to the next.
  It stays, since bug 121 needs no wrong cost and this bug does.

## Cost
While every stream has slack, a pass may verify fewer of the anchor's own drafts, as it did before bug 121 was fixed. The effect on TPOT was not measured, and bug 121's 32 seeds were not rehearsed again.

## Test
- `a_very_short_reply_keeps_promise_4_when_the_anchors_own_drafts_cost_ten_times_more` is the first row, and fails without the fix.
- `four_very_short_replies_keep_promise_4_when_a_poor_draft_models_drafts_cost_ten_times_more` is the third row, and is expected to fail.

## Independent check
The fix was checked by reading only, and nothing was run. No mistake was found, and the test that now passes has kept its seeds, its workload and its limit of 1.2.
