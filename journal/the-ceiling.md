# Why even free drafts miss the evening's ceiling

**The problem.** [The ceiling](peers-beside-a-mixture.md#the-ceiling) of the evening is 1.44. Real peers gave 1.23 at the median, and a rehearsal in which the anchor's own drafts cost nothing gave 1.34.
Either the ceiling was too high, or the scheduler bought too few drafts.

Unless they say otherwise, figures are TPOTs in ms from rehearsals of one anchor with a third of the load, as means of three or four seeds. The evening's replay the real 135M's drafts for the 360M. A difference of 1% at p99 is noise.

## The scheduler buys enough
With free drafts, each of its restraints was lifted in turn.

| | p50 | p99 | right drafts a pass | all drafts |
|---|---|---|---|---|
| as it is | 264.0 | 280.2 | 0.91 | 1.29 |
| every stream has the same weight | 265.5 | 294.7 | 0.98 | 1.32 |
| that, with whole texts only and no limits on slack | 265.3 | 293.2 | 0.97 | 1.31 |
| that, and buying at 0.8 of the price | 265.5 | 293.0 | 1.02 | 1.46 |

The optimum is flat. By the ceiling's own formula, 1.2 drafts a pass give 1.42, the best number of 1.9 gives 1.44, and 2.8 give 1.40.

**The ceiling is somewhat high.** It leaves out the wait between passes. It also supposes 0.6 prompt tokens for each token of a reply, where the rehearsed arm with no drafts takes as long as 0.7 would. With that figure it is about 1.40.
It is a mean, too, and says nothing of the p99, which is about 6% above the median even on equal and steady machines.

## Peers lose the token that they did not foresee
With real peers, 16% of the streams that had a peer entered a pass with no draft. The last pass had ended on a token that was not among the peer's four choices, or that it had thought too unlikely to go on from.
A peer had time to spare, since a pass is as long as 20 of its steps.

| a lone peer | p50 | p99 |
|---|---|---|
| offers 4 choices, down to a chance of 0.02 | 274.3 | 290.4 |
| **offers 16, down to 0.004** | 271.0 | 286.0 |
| also makes 60 steps a pass, and not 24, up to 8 at once | 269.7 | 284.7 |
| also goes down to 0.001, and prefers breadth to depth | 268.7 | 283.9 |

We kept the second row, which also gains 1.7% at p99 with 16 streams, and nothing at `peak`. The later rows would keep desktops busy for twice as long, and let a liar make the anchor merge more.
An earlier try at 16 choices [was taken back](peers-beside-a-mixture.md#what-failed), because bad peers then broke two limits. A job now gets them only once it has delivered a right token.

## The anchor drafted beside good peers for nothing
Release 0.4.0 counted each pass in which a peer had no draft as a use for the anchor's draft model. So it read many texts, although a draft pass for so few streams never repaid its fixed cost.
Such a pass now counts only if a draft pass ran, or would have paid with every text already read. These are one seed each.

| the rule | own drafts at `peak`, ms a pass | p99 at `peak` | at `sibling` | with 10% private |
|---|---|---|---|---|
| every such pass counts | 0.58 | 34.1 | 37.6 | 37.8 |
| none counts, as in 0.3 | 0.21 | 34.0 | 37.6 | 37.6 |
| **it counts if a draft pass could pay** | 0.27 | 34.4 | 37.6 | 37.7 |

The time that is saved is half a percent of a pass, which the p99 of one rehearsal cannot show. Over four seeds it was 33.94 before and 33.98 after.
The loss of 5.6% that 0.3's rule had caused in `sibling` with three anchors did not appear with one.

## What failed
| change | the evening, p50 and p99 | `peak` | `experts` |
|---|---|---|---|
| none | 274.3, 290.4 | 31.0, 33.9 | 89.1, 96.2 |
| no limits on slack | 273.6, 289.9 | 31.5, 35.3 | 89.8, 98.0 |
| buying at 0.85 of the price | 274.6, 292.2 | 31.0, 33.7 | 88.9, 96.3 |
| buying at 1.15 of the price | 275.0, 290.5 | 31.3, 34.3 | 88.9, 95.7 |
| ignoring the peer's doubt about the next token | 278.5, 295.8 | 31.2, 34.1 | 89.3, 96.7 |
| messages that cost nothing | 269.0, 285.6 | | |

- **An exact valuation of doubt.** A dynamic programme over the peer's whole tree worked out what it is worth to end a pass at each node. At its best it gave 267.7 and 284.3, against 269.0 and 283.9 for the present rule with the same wide trees. That rule's constants are close to what the programme derives.
- **Peers that foresee where a pass will end,** and spend their steps there and not on deep second choices. It gave 31.0 and 33.7 to 34.4 at `peak`, and 88.4 to 88.8 and 95.8 to 96.4 in `experts`.
- **Holding a draft for 0.95 of a pass, and not 0.8,** gained nothing in either.

## What stands in the way at `peak`
Anchors there are in passes 96% of the time, and no choice of drafts moves the median by 1%. A stream gains 2.2 tokens a pass where the limit supposes 3.4, because only half of the streams can have a fast peer, and 18% of passes begin with no draft.
With 2,400 peers the same scheduler gives 1.47. So 1.45 with 600 would need a p99 within 5% of the median, where it is 9% above it.
