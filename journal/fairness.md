# The best median, or the best p99

**The problem.** At the [baseline](baseline.md), `peak` had a median speed-up of 1.62 and a p99 of 0.86 to 1.06. Drafts
lengthen the pass for all of an anchor's 133 streams, but speed up only those that have a good peer. An anchor has about
140 good peers, so a few streams always had a poor one or none, for their whole lives.

Figures are speed-ups at p50 / p99; "real" and "rehearsed" are as in [trees.md](trees.md).

## What was built

1. **Peers go to the streams that are behind.** A new stream that finds only poor peers idle takes a
   good one from a stream that is far enough along to afford it. A stream with a poor peer gets a
   better one as soon as one is free, and keeps the old until the new has read the text.
2. **So does the budget.** A token is worth more to a stream that lags the others.
3. **Each stream limits the pass.** It keeps account of how it stands against an anchor with no
   peers, and a pass spends no more on drafts than its least patient stream can bear.
4. **Idle peers move between anchors**, until each has as much drafting power for each stream.

| rehearsed, `peak` | p50 / p99 |
|---|---|
| baseline | 1.61 / 1.11 |
| 1 to 3 | 1.49 / 1.41 |
| without taking peers | 1.48 / 1.26 |
| without replacing poor peers | 1.50 / 1.30 |
| with an unweighted budget | 1.52 / 1.34 |
| with weights twice as steep | 1.45 / 1.36 |
| 1 to 4, and new streams' peers start reading at once | 1.47 / 1.43 |

| real | baseline | 1 and 4 only | all four |
|---|---|---|---|
| `peak` | 1.62 / 0.89 | 1.48 / 1.39 | **1.46 / 1.40** |
| `full-pool` | 1.58 / 1.24 | 1.59 / 1.30 | **1.57 / 1.43** |

The middle column is `{"fairness": 0, "tolerance": 10, "draft_ms": 100}`.

**The choice** is the p99, at a price of a tenth of the median at `peak`. A patron cannot tell 28 ms a
token from 31, but can tell that the service got slower when the desktops joined.

**A wrong guess.** I expected the budget to do most of the work. When good peers are scarce it does
almost none: a stream with no drafts cannot use a budget, and the cure is to move peers. The weights
matter when every stream has a good peer, and the tail is short replies behind long prompts.

## The stream's own limit is what keeps promise 4

The cap on waste bounds the *net* loss, and I had thought that enough. It is not. Peers that guess
perfectly for a third of the streams earn all the credit that they need to stretch a pass to 160 ms,
and the other streams pay: with `fleet-nasty.json` the baseline's p99 was 1.83 times slower than with no
peers. With each stream's limit, two real runs gave 0.95 and 0.97 at p99, and no 10 s window was worse
than 1.03 times the no-peer time.

The same limit, set at 15% and not 5%, protects private streams. With a tenth of them private, the
baseline made those 1.5 times slower. Now they run at 0.86 / 0.88, and the others at 1.29 / 1.29.

## Leaving a little on the table

Valuing each guess at 0.8 of its chance cost 0.01 of the median, cut rejected guesses by a third, and
took 7 to 10 ms off the wait for a first token. A guess that is left out is often used in the next
pass, which the greedy rule does not see. The factor is 0.85.

## Why the p99 at `peak` is not 1.5

It is already within 0.06 of the median, so only a better mean can raise it, and the pool sets that:
half of the good peers are right 73% of the time and have time for six steps a pass. The same anchors
reach 1.58 / 1.48 with 600 peers of the best class.
