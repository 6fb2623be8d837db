# One rule again

**The problem.** Each bug against promise 4 had added a guard: a test for long backlogs, pacing beside private streams, catching up, two limits on a peer's depth, the greatest weight for a stream that was low on slack,
a second waste cap, and a special reserve for the anchor's own drafts. The p99 speed-up at `peak` fell from 1.39 to 1.29, and that of the anchors' own drafts from 1.14 to 1.00. The default could be a fifth slower than peers alone.

Unless they say otherwise, figures are TPOT in ms, rehearsed with one anchor and a third of the load, as means of two seeds. A difference of 1% at p99 is noise, and so is one of 5% under open-loop arrivals.

## What replaced the guards
Most of them answered one fact: an accepted token ends its reply sooner, so that client's next prompt comes sooner. Slack paid for those prompts only when they came, in bursts, which was too late to bar the drafts.
Now each accepted token is charged the mean prefill of a token at once, and the prompts are not charged when they come. The same price is taken off a token's worth when drafts are chosen.

The default lost because it had two stable states. Own drafts lengthen a pass, so some stream always had less slack than one pass takes. That stream limited the peers' drafts for all, and the anchor drafted for it as if it had
no peer, which kept the passes long. Rehearsals of `trace-peak` showed that state, with 0.47 of the anchor's tokens a pass where there are now 0.01. We infer that a failover leads to it too, since the old program cannot run `rush`.
Now peers are not charged for own drafts, and a draft pass is priced against the pass that would run without it, limits included.

| load | peers alone, p99 before | after | own drafts, before | after | both, before | after |
|---|---|---|---|---|---|---|
| `peak` | 36.7 | 34.5 | 43.3 | 37.7 | 37.6 | 34.3 |
| 96 clients | 16.1 | 15.8 | 18.8 | 17.6 | 17.6 | 15.6 |
| `trace` at 14 a second | 43.1 | 40.6 | 53.3 | 53.2 | 50.2 | 44.7 |
| `trace-peak` | 86.0 | 83.3 | 98.3 | not run | 95.6 | 83.3 |

"After" is 45a3e018. It also has peers that draft for two streams, and newly measured charges for the time between passes.

## Each change by itself
Each row compares two builds that differ in that change alone. The rows do not all start from the same build.

| change | load | p99 before | after | kept |
|---|---|---|---|---|
| delete the guards, and charge prefill in advance | `peak`, peers | 36.7 | 37.1 | yes |
| do not favour young streams | `peak`, peers | 37.1 | 36.6 | yes |
| those two together | `peak`, own drafts | 43.3 | 38.8 | yes |
| one loan of 32 tokens, which never pays for verifying peers' drafts | `peak`, peers | 36.6 | 35.6 | yes |
| value a token by the peer's doubt about the next | `peak`, peers | 35.6 | 35.3 | yes |
| take prefill off a token's worth | `trace-peak`, peers | 87.6 | 83.5 | yes |
| the same | `peak`, peers | 35.6 | 35.6 | yes |
| wider windows for the anchor's draft model | `peak`, own drafts | 38.8 | 38.0 | yes |
| discount own drafts beside peers by up to 0.8, and not 0.25 | `trace` at 14 a second, both | 44.6 | 40.7 | 0.65 |
| the same | `quiet`, both | 9.1 | 9.3 | 0.65 |
| larger chunks of prefill when drafts make passes fewer | `trace-peak`, peers | 81.6 | 83.3 | yes: TTFT at p50 fell from 387 to 348, and its limit is 380 |
| a tolerance of 0.1, and not 0.14 | `peak`, peers | 34.4 | 34.9 | yes: see below |
| the same | `trace-peak`, peers | 82.2 | 84.7 | yes |
| even chunks of prefill, shortest first | `peak`, peers | 35.6 | 35.3 | no: TTFT at p99 doubled |
| lend eight tokens' slack for verifying peers' drafts | `peak`, peers | 35.6 | 34.8 | no: it brings back [bug 71](bugs/bug-71-short-replies.md) |

With a tolerance of 0.14, one test beside private chats passed its limit of 1.14, and others came close to theirs. With 0.1 they give 1.05 to 1.11. Real runs lost more than rehearsals did.
`peak` with peers took 35.5 ms at p99 at 45a3e018 and 37.3 at 9865aaa4, and `trace-peak` 73.9 and 78.2 at p50. Those runs also differ in their seeds, in changes to the peers, and for `peak` in eight cores against seven.

Giving only 12 streams new peers while own drafts outrun them gained nothing in rehearsals. On real processes at the fast cost, the default was 21% slower than own drafts before it and 10% after, in one noisy run each.

## Promise 4
These are the tests' own loads, as the p99 divided by that with no peers.

| bug | clients that ask again, before | the same, now | the same arrival times, now |
|---|---|---|---|
| 111, seed 21 | 1.18 | 1.11 | 1.06 |
| 111, seed 138 | 1.22 | 1.06 | 1.02 |
| 495, timed from the request | over 1.2 | 1.03 | 0.92 |
| 569, peers on one anchor | 1.28 | 1.02 | 1.04 |
| 569, peers on all | 1.32 | 1.04 | 0.99 |

Real processes were then given those lengths and `selective` peers, at 64, 34 and 12 bursty arrivals a second in both arms. On eight idle cores, TPOT at p99 was 1.06, 0.94 and 0.95 times that with no peers, and timed
from the request 1.04, 0.91 and 0.93. A first try, at a load average of about 120, gave 1.46, 2.01 and 0.88, and up to 3 timed from the request, and refused a quarter of the second load with peers. The clients' own clocks ran 14 to 56 ms late
in it, so we blame the machine, but peers' messages may well cost more where cores are short.

With `max_tokens` hidden and the tolerance still at 0.14, replies of 4 and 12 tokens under `selective` peers gave 1.04 and 1.10, where they had given 1.08 and 1.13.

## A real model's costs
Passes took 22 ms, 0.5 a token and 1.7 µs a cached token, were nearly flat up to 16 tokens, and varied by 15%. Lengths were hidden. All drafters agreed 0.72 of the time, and the anchor's cost a twelfth of the target.
The figures are TPOT at p50, from builds between f187b553 and 9865aaa4.

| streams | no drafts | own drafts | peers | both |
|---|---|---|---|---|
| 1 | 26.1 | 9.7 | 15.7 | 9.7 |
| 8 | 36.0 | 22.7 | 23.0 | 22.5 |
| 32 | 82.4 | 64.3 | 61.7 | 61.5 |
| 128 | 254 | 216 | 200 | 201 |

With 128 streams, peers raised TTFT at p99 from 2.0 to 2.6 s, which breaks the benchmark's limit of 1.2 times.

## Wrong guesses
- That a delay should be priced by the usual pass. After perfect peers that average stays high for dozens of passes, and a stream that they had failed took 1.9 times as long as with no peers. The next pass's own rate did as well elsewhere.
- That a draft pass could price verifying at the usual number of accepted tokens. Where a noisy fit made tokens free at that size, the anchor once drafted for 3.4 s before one pass.
- That any eight outliers in a row show a change of the machine's speed. A fit that expected no time at all was scaled again and again, until a price was infinite and the anchor panicked.

## What came next
At `peak`, the limit beside a new stream held back most passes, which [relief](relief.md) mended. [Noise](noisy-passes.md) and [the anchor's own drafts](bounding-own-drafts.md) needed more work too.
