# Bug 637: `predict` overstated what peers gain under load

**How it showed.** It gave 1.16 times for a 360M at 32 streams, where real peers gave 0.91. It was a known issue of 0.2.

**Cause.** [A prediction](../predicting.md) rehearses passes that were timed alone, so it left out what serving peers costs an anchor whose model keeps every core busy.

**Change.** Each pass is charged [0.4 ms for each stream that has a peer](../predicting.md#what-peers-messages-cost).

**How close that comes.** The measurements behind the predictions for [the release's real runs](../real-benchmark.md#with-drafts) were not kept, so a test rebuilds them from published figures.
The target's passes follow those runs' times with no drafts, and a draft token costs 0.95 of a decoded one, as they found. A prompt's token is taken to cost 0.6 of one.
The peers' speeds are [the 1.7B's on two threads](../smaller-copy.md), scaled by size. The drafters are the stand-in's, with agreements of 0.69, 0.91 and 1. These are the speed-ups from both kinds of draft.

| streams | real | predicted without the charge | predicted with it |
|---|---|---|---|
| 1 | 1.08 | 1.34 | 1.30 |
| 8 | 0.97 | 1.32 | 1.25 |
| 32 | 0.91 | 1.03 | 0.95 |
| 128 | 0.99 | 1.00 | 0.99 |

**What was left.** The charge is about right at 32 streams, but the gain at 1 and 8 is still overstated. Part of that may be the rebuilt inputs, since the real `predict` gave at most 1.23 without the charge.
A larger charge cannot be the cure, since it would have to be several times as large, and would then be wrong at 32 streams. Fitting a second constant to four noisy runs would prove nothing, so none was added.

**Test.** `the_predicted_gain_at_32_streams_is_near_what_real_peers_gave` passes, and `peers_messages_are_predicted_to_take_much_of_a_busy_anchors_gain` shows that the charge is made.

**The cure.** `predict` prints no figure for peers below 32 streams, and points to `bench-real`. That costs an operator the estimate for quiet loads, until a rehearsal has real peers' delays in it.
The test at 8 streams, which was expected to fail with a real 17.2 and 17.8 ms, became `no_gain_from_peers_is_predicted_at_8_streams`.
