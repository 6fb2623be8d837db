# Bug 911: a model that hung again kept its streams

An independent check of the core hung one anchor's model for 12 s, three times within a minute. The third hang paused its replies for the whole 12 s, against a limit of 5.

## Cause
After two stalls within a minute, an anchor took its model for slow and waited longer, even if other anchors were fast. That leniency exists so that streams do not move for ever when every anchor is slow.

## Fix
It is now granted only if the streams would not all fit on other anchors that are fast, and have not had to rejoin since the earlier stall began. Otherwise the stall does not raise any expectation, so the next is noticed as soon as the first.
A repeated stall still counts towards the speed that the anchor reports, or one that is slow for good would keep being given streams.

## Cost
An anchor whose every pass takes over 3 s, beside fast ones, now leaves and rejoins with each pass. If the other anchors have also hung or restarted between two stalls, nothing tells that from a slow model, and the anchor waits as before.

## Test
`replies_leave_an_anchor_within_5_s_however_often_its_model_hangs` fails without the fix. `replies_finish_although_every_anchors_passes_suddenly_take_many_seconds` guards the reason for the leniency.
On real anchors, the three hangs now pause replies for 3.3, 3.4 and 3.2 s.
