# Bug 245 (open): an anchor's own drafts keep too small a reserve against wrong costs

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
`Scheduler::budget` lets every pass spend on the anchor's own drafts half of what one level of them should save. That holds whether or not any stream is out of slack. At ten times the cost it is about four passes,
and a reply of 8 tokens can spare under two. The older part was not traced. A stream may count on what its own drafts will save even if they are then rejected, which is the likely cause.

## What was tried
No fix has been tried. The smaller reserve stays, since bug 121 needs no wrong cost and this bug does. A first step would be to grant it only while a stream is out of slack.

## Test
`a_very_short_reply_keeps_promise_4_when_the_anchors_own_drafts_cost_ten_times_more` is expected to fail.
