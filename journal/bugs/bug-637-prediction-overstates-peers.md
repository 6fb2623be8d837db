# Bug 637: `predict` overstated what peers gain under load

**How it showed.** It gave 1.16 times for a 360M at 32 streams, where real peers gave 0.91. It was a known issue of 0.2.

**Cause.** [A prediction](../predicting.md) rehearses passes that were timed alone, so it left out what serving peers costs an anchor whose model keeps every core busy.

**Change.** Each pass is charged [0.4 ms for each stream that has a peer](../predicting.md#what-peers-messages-cost). **That has not been compared with real peers**, which takes dozens of machines, so it may close only part of the gap.

**Test.** `peers_messages_are_predicted_to_take_much_of_a_busy_anchors_gain` shows that the charge is made, and not that it is right.
