# Bug 911 (open): a model that hangs again keeps its streams

If an anchor's model hangs a third time within about a minute, its replies pause for the whole hang, up to twice the length of the earlier ones.

An independent check of the core found it. After two stalls within a minute, `end_stall` takes the model for slow and waits twice as long, even if other anchors are fast. No fix has been tried since it was found.

**Test.** `replies_leave_an_anchor_within_5_s_however_often_its_model_hangs` is expected to fail. The third hang pauses a reply for 12.4 s.
