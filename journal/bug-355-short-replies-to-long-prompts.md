# Bug 355 (open): peers that rush short replies to long prompts can slow the replies that they fail

No token is wrong. The slowest replies take over 1.2 times as long as with no peers, which breaks promise 4.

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

## Cause
It has not been traced. The likely cause is that rushed replies bring their clients' next prompts sooner, and that a stream which the peers fail bears that prefill. Slack can bar further drafts, but cannot hold back a prompt that has already come.

## What was tried
Only the fix of [bug 311](bug-311-slower-anchor-is-crowded.md), which makes it rarer. In an independent check of 24 fresh seeds, with the anchors drafting, ten gave over 1.2 without that fix and five with it.
The worst gave 1.39 without it and 1.34 with it, and one seed rose from 1.21 to 1.31.

## Test
`peers_that_rush_short_replies_to_long_prompts_hardly_slow_the_others` is expected to fail.
