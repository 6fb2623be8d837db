# The evening in release 0.5

**The problem.** In [release 0.4](the-evening.md), real peers shortened the evening's p99 by a factor of 1.25, and a pass with drafts took 1.6 times its limit.
Release 0.5 has a new model of cost and new kernels for mixtures. Rehearsals can judge the first, and bare passes the second, but neither shows what a patron gains from both together.

## The question for a cluster
On three anchors of 8 cores with the enlarged mixture, 96 clients and 144 real peers, of which a fifth lie and a tenth leave each minute:

1. Is the default's p99 of TPOT 1.38 times as quick as that of the same build with no drafts?
2. Is it 15% shorter than that of 0.4.0's default, on the same machines?
3. Does a pass with drafts take at most 1.35 times its limit, and where does the rest of the time go?
4. Does every reply still survive the loss of an anchor?

One machine of 32 cores cannot answer these. The honest peers alone need 230 cores, and they must not share the anchors' memory bus, which limits a mixture's passes.

VMs differ by more than the effects, so all three arms must run on the same anchors, three times. The smallest cluster that does this within an hour has three sets of anchors, which take the arms in a Latin square.
Two of the arms have peers, so it needs two fleets. A peer that lies uses almost no processor time, so a fleet fits on 29 machines of 8 cores, with one liar on each.
With a machine for each set's gateway and clients, that makes 70 machines. A few minutes on a tenth of that come first, to time the set-up.
