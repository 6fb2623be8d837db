# Bugs 2173 to 2176: faults of the new model of cost and of pacing

[An independent check](../check-of-the-new-scheduler.md) found all four, and describes them. None was in a release in this form.

**2173 and 2174 are fixed.** A paced chunk has at least one token, only a burst is paced, and a remainder is counted in real tokens.

**2176, two panics, is most likely [bug 2162](bug-2162-the-new-cost-model-ran-away.md),** which was found at the same time and makes estimates infinite. The sum that overflowed now saturates too.

**2175 is reduced, and still open.** On a noisy mixture with 12 clients and replies of 32 tokens, a prompt's token could come to seem hundreds of times too dear, so that first tokens waited for minutes.
The prior for attention is now at most a 512th of a prompt token's price, and a pass that was priced far too high counts by the time that it really took.

| over 48 seeds, each with and without lying peers | seeds with a first token after over 60 s | the longest wait, s | seeds over the limit of 1.2 | the worst |
|---|---|---|---|---|
| the old model, whose rehearsal had no calibration | 45 | 328 | 9 | 1.65 |
| the new one, with bug 2162 fixed | 12 | 691 | 2 | 1.43 |
| **with those two changes** | 6 | 223 | 3 | 1.41 |

That load is beyond the anchor's speed, and a rehearsal refuses nothing, so a real cluster would answer 429 meanwhile. We did not trace the rest, and it has no test yet.
The test that the check found weaker now applies each jump to the prices again.
