# Real peers beside a mixture of experts

**The problem.** Peers should gain most on a large mixture, whose passes are long, but no real peer had been timed beside one.

## The question for a cluster
What do real peers gain for an anchor of 8 cores that serves [the enlarged mixture](enlarged-models.md) to 16 and to 32 clients, and where does the rest of the time go?
One machine cannot answer that. The peers need 48 and 96 cores, and on the anchor's own machine they would share its memory bus, which is what limits its passes.
The smallest cluster that answers it has a machine of 8 cores for each load's anchor, and two cores for each of 1.5 peers a client.
