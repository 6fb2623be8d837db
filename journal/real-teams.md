# Teams of real peers

**The problem.** With SmolLM2-1.7B on 8 cores and one stream, a peer's draft was on offer in only 56% of passes, and six peers added nothing to one.

## The ceiling
These are speed-ups over no drafts, from 4,096 recorded positions and the times of passes on a Zen 3. A pass of one stream took 22.5 ms for one token, 29.0 for eight and 47.1 for sixteen.
The first two rows suppose that a free chain of drafts is ready for every pass. The others suppose 40 peers that draft at real speeds and whose messages are free.

| | 1 stream | 4 streams |
|---|---|---|
| a free chain from the 135M | 2.07 | 1.58 |
| a free chain from the 360M | 2.39 | 1.64 |
| 40 peers with the 135M, and 4 choices in a step | 1.89 | |
| the same, with 16 choices | 2.06 | |

So the aims of 2.0 at one stream and 1.5 at four are both just under the ceiling.

## The question for a cluster
Peers on the anchor's own machine slow its passes. So what do teams gain when their members are on other machines, and what does each of their messages cost the anchor?
The smallest cluster that answers it has a machine of 8 cores for each load's anchor, and one of 4 cores for each of their peers.
