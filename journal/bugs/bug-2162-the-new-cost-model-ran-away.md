# Bug 2162: the new cost model could run away

**Found by** `chaos::nor_does_one_break_with_a_witness`, on a machine with twice as much work as cores. It was never in a release.

**How it showed.** Two anchors ended soon after a restart, when a count of tokens overflowed. Their estimates of time had become infinite. A release build would have gone on with meaningless prices.

**Cause.** After a jump to a much higher speed, the allowance for an overrun was worked out from the time that had been expected before the jump. It came out negative, later passes were learned as taking negative times, and the error fed on itself.
Our first guess was the bound on the drift, and solving again at that bound changed nothing.

**Rule and fix.** Once a jump has been found, everything about that pass is judged at the new speed.

**Test.** `no_times_make_the_estimates_run_away` feeds the model 1,000 seeded machines with wild times. Of 12,000 such machines, about 75 ran away before the fix, and none after it.
