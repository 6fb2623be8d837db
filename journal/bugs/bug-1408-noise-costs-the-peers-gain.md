# Bug 1408: noise in the times of passes costs an anchor its peers' gain

This bug is open. It was first seen in [the evening's runs](../the-evening.md#where-the-time-goes), and an independent check of speed then reproduced it in rehearsals.

## How it shows
Two of twelve real anchors with a mixture of experts verified almost no draft for about three minutes. In rehearsals whose passes vary by up to 15% at random, two seeds of twelve lost most of the peers' gain at p99.

Bugs 1658 and 1659 may be the same fault, though neither was traced. In 1658 anchors went without useful peers for up to 27 s. In 1659 four streams once had a worse p99 with peers than with no drafts.

## Cause
`follow_drift`, in `speculation/src/scheduler/cost.rs`, puts a fifth of each pass's error down to a change in the machine's speed, so the whole fit moves with the noise. In the check's rehearsals no seed lost the gain once that rule was off.

## The cure to try
Follow drift more slowly: a smoothing of 0.05 mended both seeds. Or price drafts from neighbouring passes with and without them, which may also cure [bug 1581](bug-1581-some-drift-is-put-down-to-drafts.md). The tests of true drift must still pass.

## Test
`an_anchor_whose_passes_vary_by_chance_keeps_most_of_its_peers_gain` is expected to fail. It rehearses one anchor with 32 streams and 40 honest peers, and compares medians. With the smoothing set to zero, the peers keep their gain in all four of its seeds.
