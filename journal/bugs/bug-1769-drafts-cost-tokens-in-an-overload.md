# Bug 1769: drafts cost tokens in a sudden overload

This bug is smaller than it was, but still open. It was found by an independent check of release 0.4.

## How it showed
Requests kept arriving far faster than they could be admitted. The default made 7% fewer tokens than a cluster with no drafts, and its p99 was 8% longer. That was one run of each, and we do not have its requests.

Rehearsals can now refuse requests. At 80 a second, the default was 11 to 16% ahead at p99, with either the benchmark's lengths or a production service's. It fell behind only with short replies.
These are means of three seeds, for one anchor that is offered 100 requests a second with replies of 32 tokens. TPOT is in ms.

| arm | TPOT at p50 | at p99 | tokens a second | the draft model, ms a token |
|---|---|---|---|---|
| no drafts | 307 | 318 | 1,326 | |
| the default with no peers, before | 320 | 333 | 1,277 | 9.3 |
| the same, after | 308 | 321 | 1,306 | 0.1 |
| the default with 200 peers, before | 273 | 312 | 1,310 | 0.3, and 6.7 for the slowest replies |
| the same, after | 252 | 296 | 1,328 | 0.0, and 2.6 |

## Cause
The anchor's draft model must read a prompt before it can draft. The scheduler spread that cost over at least 192 passes, however short replies were, and the waste cap leaves reading out. So it read prompts that it could never repay.

## Rule and fix
Reading is repaid over no more passes than replies have lately had tokens (`ReplyLengths`, in `scheduler/averages.rs`). The lengths are measured, and not taken from `max_tokens`. Nothing changes where replies average over 192 tokens.

## What is left
With no peers, the slowest replies are still 1 to 3% slower than with no drafts. They are the ones for which the anchor still drafts, since they have the greatest weights. We did not trace why that does not pay.
With peers, more of the queue waits at the anchor, so first tokens take 2.8 s in place of 1.3, although whole replies end slightly sooner.

## Tests
`in_a_lasting_overload_own_drafts_cost_the_typical_reply_next_to_nothing` allows 2% at the median. `in_a_lasting_overload_own_drafts_cost_the_slowest_replies_next_to_nothing` allows the same at p99, finds 3.3%, and is expected to fail.
