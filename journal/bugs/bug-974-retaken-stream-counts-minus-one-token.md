# Bug 974: a stream that was taken anew while it rested was counted minus one token

**Found by** a random case of `output_equals_generate_for_any_drafts_batches_and_chunks`, as an overflow. A release build wraps round instead, which spoils only that stream's timing.

**Cause.** The end of a pass in which the stream had rested was recorded as its first token.

**Fix.** A pass that gives a stream no token does not start its clock.

**Cost.** None.

**Test.** That case's seed is kept in `proptest-regressions`, and runs first.
