# Real peers beside a mixture of experts

**The problem.** Peers should gain most on a large mixture, whose passes are long, but no real peer had been timed beside one.

## The question for a cluster
What do real peers gain for an anchor of 8 cores that serves [the enlarged mixture](enlarged-models.md) to 16 and to 32 clients, and where does the rest of the time go?
One machine cannot answer that. The peers need 48 and 96 cores, and on the anchor's own machine they would share its memory bus, which is what limits its passes.
The smallest cluster that answers it has a machine of 8 cores for each load's anchor, and two cores for each of 1.5 peers a client.

## The ceiling
`draftmesh predict` recorded 4,096 positions, at which the enlarged 135M was right 67% of the time, and timed the passes on two VMs of a Zen 5 with 8 vCPUs. The ceiling supposes that every draft is free and always ready.
It verifies those above the one chance that gives the best result, and charges each reply its prompt.

| VM | a pass of 16 streams, ms | of 32 | of 128 | ceiling at 16 streams | at 32 |
|---|---|---|---|---|---|
| the first | 161 | 218 | 463 | 1.39 | 1.29 |
| the second | 108 | 149 | 327 | 1.25 | 1.13 |

The second VM's speed drifted while a draft token was being priced, so that one seemed to cost 1.36 decoded tokens. At 0.9, its ceilings are 1.38 and 1.26.
**The aim of 1.5 is above the ceiling.** Nine tenths of the ceiling's gain would be 1.35 at 16 streams and 1.26 at 32.

**Those passes were timed on the wrong text.** The first real run took 286 ms a token with no drafts, where `predict` had said 187. It gave every stream the same context and a few made-up tokens, which chose too few experts.
It now times the replies that it has recorded, each in its own context. These are the same two VMs, and the ceilings against which the runs below are judged.

| VM | plain reads, GB/s | a pass of 16 streams, ms | ceiling at 16 streams | at 32 |
|---|---|---|---|---|
| the first | 20 to 42 | 277 | 1.51 | 1.49 |
| the second | 40 to 56 | 163 | 1.43 | 1.44 |
