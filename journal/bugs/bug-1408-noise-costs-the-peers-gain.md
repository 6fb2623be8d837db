# Bug 1408: noise in the times of passes cost an anchor its peers' gain

It was first seen in [the evening's runs](../the-evening.md#where-the-time-goes), and an independent check of speed then reproduced it in rehearsals.

## How it showed
Two of twelve real anchors with a mixture of experts verified almost no draft for about three minutes. In rehearsals whose passes vary by up to 15% at random, two seeds of twelve lost most of the peers' gain at p99.

## Cause
There were two. The rule that followed drift took the fit's own errors for changes of speed, and so kept the fit from learning a mixture's curve. And noise could make peers seem to slow the anchor, after which they were rested, and the measurement was never revised.

## Fix
[One model](../one-model-of-cost.md) estimates the machine's speed together with the fit. The peers' effect on passes is measured with that model, and must exceed the machine's usual drift as well as its noise.

In bug 1658, real anchors dropped useful peers for up to 27 s while their prices swung. Both causes fit that, but those runs kept no log that could be replayed.
In bug 1659, four streams once had a worse p99 with peers than with no drafts. Losing peers would not explain that, and it has not been traced.

## Cost
Peers that lengthen passes by little more than the machine's drift are no longer blamed for it.

## Tests
`an_anchor_whose_passes_vary_by_chance_keeps_most_of_its_peers_gain`, the rehearsals in `lab/tests/noisy_evening.rs`, and the replays of real passes in `scheduler/cost/replay_tests.rs`.
