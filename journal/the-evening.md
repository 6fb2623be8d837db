# The evening

**The problem.** No run had put the whole design together on a real model: three anchors with a mixture of experts, real peers of which some lie and some leave, and a failover.
The scheduler's last changes had not run beside real peers either.

## The questions for a cluster
1. What do 144 real peers gain for 96 streams on three anchors of 8 cores, if a fifth lie and a tenth leave each minute? Does every reply survive the loss of an anchor?
2. What does the release give one such anchor with 16 streams, and a dense model with one stream and four?

One machine cannot answer these. The evening's peers need 288 cores, and must not share the anchors' memory bus.
The VMs differ by more than the effect, so each arm must run on the same anchors, three times. Three sets of anchors take turns with one fleet, which costs no more core-hours than one set for three times as long.
