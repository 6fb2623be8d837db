# Bug 220 (open): at peak, lying peers can slow one anchor's replies by about 1.2 times or more

No token is wrong. The slowest replies reach the limit of promise 4 (B7 in [the list](../docs/verdicts.md)), and sometimes pass it.

## How it shows
[An independent check](check-after-the-fixes.md#a-fourth-check) ran 400 clients, with replies of 8 to 400 tokens and no private chats, against real processes. It timed them for 40 s with no peers, before and after 40 s with 600 hostile ones.
Those were 60 each of the lab's `garbage`, `turncoat`, `overconfident`, `stale`, `silent`, `sybil`, `malformed`, `deep-liar`, `debtor` and `running-pass`.

In some runs two anchors were faster than with no peers, and the third was much slower. TPOT is in ms, and the last column compares whole replies, timed from the request.

| commit | seed | TPOT at p50, no peers | the same, fastest anchor | the same, slowest anchor | ratio at p99 |
|---|---|---|---|---|---|
| ced9dcf | 94035 | 46.3 | 34.9 | 35.5 | 0.82 |
| 234996f | 94043 | 45.9 | 39.8 | 53.5 | 1.22 |
| 5648bb8 | 97020 | 44.0 | 37.1 | 52.8 | 1.19 |
| 5648bb8 | 97021 | 43.9 | 33.9 | 38.8 | 0.87 |

With seed 97020, over half of the machine's CPU time was idle. The ratio was 1.21 for TPOT at p99, and also for whole replies of 32 tokens or more. The slowest hundredth of the replies all ran on one anchor, and most were long.

## Cause
It has not been traced. In the runs of seeds 94043 and 97020, peers drafted 28% and 25% of the slow anchor's tokens, against about 40% on the other two. Yet that anchor came to hold the most streams, up to 146 and 150 of 400.
So placement may go on crediting an anchor for peers that have stopped helping it. [Bug 121](bug-121-a-few-private-chats-crowd-other-anchors.md) looks alike, but it needs private chats and short replies.

## What a fix needs
None has been tried. The next step is to compare each anchor's estimated TPOT with its measured one, on real processes.

## Test
There is none yet, because the bug has not been shown in virtual time. In 86 rehearsals of 400 clients and these ten kinds of peer, with various lengths of prompts and replies, the worst TPOT at p99 was 1.03 times that with no peers.
A test on real processes would fail in only about half of its runs.
