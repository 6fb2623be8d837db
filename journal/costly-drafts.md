# Promise 4 when drafts suddenly cost ten times more

**The problem.** One test of [bug 245](bugs/bug-245-own-drafts-that-turn-costly.md) still failed, at 1.21 to 1.23 times, on a machine whose passes vary by 15%. We ran its neighbours too.
Two replies of 24 tokens took up to 2.47 times as long as with no drafts, which no test had shown.

## Three causes, from a trace of every pass
- **A draft that seemed free could not be blamed.** Drafts were blamed for at most ten times their price. The first overruns bent the fit so that their price fell to zero. Every later overrun
  was then put down to the machine, which raised the baseline, and so the slack. The limit on blame now uses the same least price as the reserve: a prompt token's.
- **The margin could be used up.** A pass risked 92% of the slack that was left, so a second overrun took what the first had spared. A share of all that a stream has earned is now never risked. That share follows the
  measured noise, so a steady machine loses nothing.
- **An overrun was undercounted**, by noise and by a fit that it had itself raised. It now counts twice against the reserve, and only there.

Each figure is the slowest reply's time, divided by that with no drafts. The first three rows have 12 seeds. The last two have 24 more, with a better draft model, and half of those with half the surcharge.

| each on top of the last | 2 streams, 24 tokens | 4, 16 | 4, 32 | 8, 16 | 8, 32 | 16, 16 |
|---|---|---|---|---|---|---|
| as it was | 2.47 | 1.23 | 1.24 | 1.29 | not run | not run |
| a least price for blame | 1.21 | 1.20 | 1.24 | 1.29 | 1.24 | 1.32 |
| a margin for noise | 1.17 | 1.11 | 1.21 | 1.21 | 1.24 | 1.21 |
| the same, with all 36 seeds | 1.17 | 1.13 | 1.21 | 1.27 | 1.40 | 1.31 |
| an overrun counts twice | 1.11 | 1.13 | 1.12 | 1.21 | 1.17 | 1.27 |

In the last row, 6 of 576 waves passed 1.2, over 16 loads. All six were 8 or 16 replies of 16 tokens.

**What it costs.** In rehearsals of a CPU's costs with noise of 15 to 20%, the last two rules changed TPOT at p99 by at most 0.5% for the worse at 1, 8 and 32 streams.
At 128 streams they added 2%, from 233 to 238 ms. Each had two seeds.

**What failed.** Twice the margin slowed a lone stream by a tenth. Counting an overrun three times still left 4 waves over the limit. Following each large overrun with a pass that has no drafts,
to tell costly drafts from a slow machine, changed almost nothing once blame was mended.

## What no scheduler can do and still draft
**It cannot see a cost that looks like noise.** In those six waves the anchor had never run more than four streams, and its fit was a tenth or more too high for the larger batch. A pass of 0.19 s with a draft of 0.06 s then looks exactly like
one of 0.23 s with a draft of 0.02 s, in which the draft pays. A scheduler sees only the sum, so it acts alike in both until it has timed enough passes with no drafts. A reply of 16 tokens is over by then.

**It cannot protect a reply that may end with the next pass** ([bug 71](bugs/bug-71-short-replies.md)). Let a pass take P with no drafts, let its drafts be expected to add d, and let it give the youngest stream its nth token after the first.
Consider two runs that are the same until that pass begins. In one, all goes as expected. In the other, the drafts cost 10d, none is right, and that reply ends. A scheduler plans the same pass in both.
The reply keeps the limit in the second run only if 10d is at most 0.2nP. So in every ordinary run too, drafts may take at most 2% of a pass for each token of the youngest stream.

At the peak an anchor begins a stream every two or three passes, so drafts would get a few percent of each. We rehearsed that rule with one anchor, one seed and hidden lengths:

| who drafts | p99 speed-up, as now | with that rule |
|---|---|---|
| peers | 1.39 | 1.13 |
| the anchor | 1.26 | 0.97 |
| both | 1.38 | 1.13 |

So the bound is possible, but only by giving up two thirds of the gain, against a fault of the machine that promise 4's bad peers do not cause. We kept the loan, and list the exception among the known issues.
While drafts cost what was expected, a reply of any length keeps the limit. If they suddenly cost up to ten times more, a reply that ends by itself within 32 tokens may lose as much time as one of 32 tokens may, which is about six passes.
