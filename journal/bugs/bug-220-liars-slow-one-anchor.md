# Bug 220: at peak, peers that drafted far ahead could slow one anchor's replies by over 1.2 times

No token was wrong. The slowest replies reached the limit of promise 4 (B7 in [the list](verdicts.md)), and sometimes passed it.

## How it showed
[An independent check](../check-after-the-fixes.md#a-fourth-check) ran 400 clients, with replies of 8 to 400 tokens and no private chats, against real processes. It timed them for 40 s with no peers, before and after 40 s with 600 hostile ones.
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
It was in the scheduler, and needed no lie. The lab's `debtor` and `running-pass` peers know a chat by the lab's system prompts, and the check's clients sent none. So those 120 peers drafted perfectly, and far ahead.

A peer's draft is verified six tokens deep at most, but may be 32 deep. The anchor's own draft model went on from the end of such a draft, although nothing there could be verified.
To get there it ran all the peer's tokens, before every pass. That was priced as one token, and was then taken for the reading of a text, which the waste cap does not count.

On the slow anchor, the draft model ran about 2,000 tokens before each pass, against 850 with no peers. That used up its streams' slack. So fewer drafts were verified, the peers got further ahead,
and the streams' weights rose, which made the useless drafting look worth more. An anchor could stay in that state for as long as the peers stayed.

Placement only followed. A slow anchor ends fewer replies and is given fewer prompts, and placement evens out streams and prefill together, so that anchor held the most streams.

The 86 rehearsals that did not show the bug lacked two things. Their prompts had system prompts, so those peers lied. And their peers were there before the clients, so the anchors never drafted much beside them.

## Fix
Both parts are in `speculation/src/scheduler/draft_passes.rs`.
- The anchor drafts only after tokens that the next pass could verify.
- Only the text that a draft pass was planned to read counts as reading. Peers' tokens that it runs count as drafting, so the waste cap bounds them.

These are rehearsals of 400 clients with replies of 8 to 400 tokens, and 240 perfect peers that arrive after 18 s. The figures are TPOT at p99, in ms.

| seed | no peers | before | the second part alone | both parts |
|---|---|---|---|---|
| 1 | 49.5 | 58.1 | 54.4 | 39.8 |
| 2 | 48.2 | 60.7 | 53.0 | 37.6 |
| 3 | 48.5 | 59.0 | 54.6 | 37.3 |
| 4 | 48.5 | 59.7 | 53.8 | 38.3 |

The check's load was run again on real processes, on a crowded machine, with 25 s of no peers and then 40 s of its hostile ones. The ratio of TPOT at p99 was 1.29, 1.09, 0.96, 0.91, 0.90 and 0.87 before the fix,
and 0.73, 0.76 and 0.76 with it. With the later fixes of bug 121 too, four runs gave 0.74 to 0.78.

Six more runs went two at a time beside compilers, and gave 0.66, 0.72, 1.09, 1.10, 1.16 and 1.59. They are poor evidence, since whole replies with no peers took up to 300 ms a token at p99.
In the worst, two thirds of the clients stopped asking for a few seconds and came back together. All three anchors then ran at over 50 ms a token for about 9 s, and verified few of the tokens that they drafted.
The independent check below rehearsed such a burst.

## Test
- `perfect_peers_that_arrive_at_the_peak_and_draft_far_ahead_slow_no_anchor`
- `the_anchor_does_not_go_on_from_a_peers_token_that_is_too_deep_to_be_verified`
- `running_a_peers_draft_is_charged_to_peers_and_not_taken_for_reading_the_text`

## Cost
None was found. [Bug 121](bug-121-a-few-private-chats-crowd-other-anchors.md#cost) has rehearsals with the fixes of both bugs.

## Independent check
Each part of the fix was switched off, and its unit test failed. Then 36 rehearsals with fresh seeds covered every hostile fleet, 3 to 200 clients, short and long replies, long prompts,
private chats, schemas, and the fast and compute-bound costs, though not every combination. In 34, TPOT was at most 1.09 times that with no peers, and 1.05 times that with no drafts. The other two showed [bug 244](bug-244-anchor-takes-up-drafting-too-late.md), which is older than this fix.

Bursts were rehearsed with 400 clients, one seed and two hostile fleets. When two thirds of the clients paused for 4 s, TPOT at p99 was 0.89 and 1.19 times that with no peers. When all paused for 8 s it was 1.06 and 1.17 times,
and with no peers it was twice that of the first burst. So a burst alone could explain the real run's 1.59. But whole replies, timed from the request, took 1.26 and 1.36 times as long after the second burst, and freezing all anchors for 3 s gave 1.33 and 1.34 for TPOT.
A rehearsal measures a fixed range of requests, which begins earlier with peers, so the two runs may not have seen the same part of the stall. That question is not settled.

A reading of the code found two small errors in the waste caps, which were not measured. A draft pass is divided between the two caps by its paths and not by its tokens, so the anchor's own cap pays for some of the peers' tokens that it runs.
And up to one of those tokens for each stream can still be taken for reading.
