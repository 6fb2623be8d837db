# What peers draft: chains, trees and crews

**The problem.** A pass starts the moment that the last one ends, from the token that the anchor has just chosen. A
draft is of use only if the peer had already predicted *that* token, and drafted beyond it. With one chain, every wrong
guess is therefore followed by a pass with no draft at all.

Figures are speed-ups at p50 / p99. "Real" is one `bench` run on an 8-core VM, with the same seed for
each design. "Rehearsed" is the mean of three or four seeds of `draftmesh rehearse`, which runs the real
engine and peers in virtual time. The two agreed within 0.06 at the median wherever both were run.

## One peer: a chain or a tree

With a tree, the peer always extends its likeliest leaves, so it has usually begun on the second
choice wherever it was unsure of the first. Chains are still there, as `{"shape": "Chain"}`, since a
crew's members draft them.

| real | chain | tree |
|---|---|---|
| `peak` | 1.36 / 1.33 | **1.46 / 1.40** |
| `full-pool` | 1.41 / 1.29 | **1.57 / 1.43** |
| `quiet`, one peer a stream | 1.96 / 1.61 | 1.87 / 1.64 |

At `peak` a pass leaves a good peer time for a dozen steps, and a chain that long is mostly wasted.
When `quiet` there is time for four, and the first choice is the best use of them: a lone peer's chain
is slightly ahead there. It is left so, because a quiet anchor has peers enough for crews.

The peer shapes the tree, not the anchor, because a round trip (10 ms for half of the good peers) is
longer than a step. It holds its steps until 14 ms before the pass ends, and sends any later ones singly.

At first it sent exactly one draft, timed to arrive 3 ms before the end. On a machine whose host was
taking away a fifth of its CPU time, that cost a tenth of the tokens a pass. Rehearsed with random delays
of about 2 ms each way, right guesses for each stream and pass fell from 1.10 to 0.99; with a wider margin
they were 1.02, and with the present rule 1.07 to 1.09, for half as many messages again.

I expected the search's details to matter. They do not: discounting depth by anything from 0.75 to 1,
or widening steps from leaves worth 0.55 of the best to 0.15, moved the rehearsed median by at most
0.01.

## Several peers: a crew

When `quiet`, the limit is one peer's 5 ms a step, and most of the pool is idle. Peers with the same
model guess alike, so the anchor gives each a different leaf, hears every step, and moves a peer when
an unattended leaf is twice as likely as the end of its chain.

| rehearsed, `quiet` | p50 / p99 | messages a second for each anchor |
|---|---|---|
| one peer | 1.93 / 1.55 | 900 |
| crews of 4 | 2.37 / 1.68 | 3,400 |
| crews of 8 | 2.54 / 1.78 | 5,700 |
| crews of 16 | 2.62 / 1.84 | 8,800 |
| crews of 24 or 32, first come first served | 2.61 / 1.49, 2.54 / 1.35 | 11,500, 13,900 |
| crews of 32, filled up with slower peers | 2.43 / 1.71 | 14,000 |
| **as many as the quick peers allow, with one crew kept for the next stream** | **2.67 / 1.87** | 9,200 |
| crews of 48 from 2,400 peers | 2.73 / 1.92 | 20,000 |

Real runs gave 2.63 / 1.95. At `full-pool`, crews of three or four gained 0.01 for half as many
messages again, so crews are limited to 96 seats an anchor and fade out as the load rises.

## What failed

- **A larger pool made `quiet` slower**: 2.49 / 1.47 with 2,400 peers. Newcomers in shadow were steered
  like anyone else, and their guesses, which may not enter a pass, blocked the branches that they
  held. A peer in shadow now drafts into a tree of its own.
- **I blamed the tree's size limit** for the plateau near 2.7. Raising it eightfold gave 0.02.
- **Keeping a peer idle for its chat's next turn** changed nothing (1.79 / 1.61 either way). Preferring
  a peer that already has the text is enough, so that rule was removed.

## Why not 3

The drafter's own pace allows 4.4. But about one token in five is not a first choice, and handing that
branch to another peer costs some 8 ms: a round trip, the rest of the step that it was in, and reading
the path. One token in fifty is in no peer's top four, and costs a whole pass. Rehearsals with imaginary
peers show where the 8.3 ms goes: 8.1 with no round trip, 8.1 with four times the pool, 7.6 with instant
reading, 6.9 with all three, and 5.4 with a drafter that is never wrong. A speed-up of 3 needs 7.3, so no
change to the handover alone can reach it.

## Why a quiet, compute-bound anchor is a little slower with peers

`quiet` at the compute-bound cost ran at 0.93 to 0.95 of the no-peer arm, and once at 0.82 at p99. It is not the planner's
choices. Rehearsed on two seeds, it takes 0.00 guesses a pass, and both arms are the same: 1.00 at p50 and at p99.

What a rehearsal does not charge for is the work around a pass. A token takes under 2 ms here, and each anchor still exchanges 2,600 to
3,700 messages a second with peers whose guesses it never uses. A tenth of a millisecond a pass would be the whole loss. Three real
runs of one seed, in ms a token at p50 with peers, agree that drafts are not to blame: 1.79 as it is (0.91 of the no-peer arm), 1.84
with no drafts allowed (0.98), and 1.91 with no crews (0.89). But the machine's load was 20 to 55, and the no-peer arm itself moved
from 1.6 to 1.8, so they cannot tell the anchor's own work from the fleet's taking its cores. Two of them had a 10 s window at 1.22 and 1.23.

**The cause** was the running mean of a pass's length, by which a peer's worth is judged. One long prompt tripled it for a moment, peers
were seated on the strength of that, and they stayed until the reply ended. A pass now counts as at most three usual ones. On four VMs,
each running both versions on one seed, the speed-up at p99 went from 0.88, 1.01, 0.91 and 0.97 to 1.08, 0.98, 1.05 and 1.03, and at p50
from 0.84, 0.97, 0.98 and 0.98 to 1.00, 1.00, 0.97 and 0.93. Rehearsals of six other settings, three seeds each, moved by 0.02 or less at p50
and both ways at p99.
