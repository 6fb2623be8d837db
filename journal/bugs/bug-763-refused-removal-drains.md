# Bug 763: a refused removal left the anchor drained

## How it showed
An independent check of replication tried to remove one of two anchors beside a witness. The command was refused, but when the other anchor stopped, every request got 503.

## Cause
The rule for how many must stay was written twice. The copy that ran before the drain counted the witness.

## Fix
Both places now ask `removals::can_spare`. If another removal overtakes one that has already drained its anchor, the command undoes that drain.

## Test
`a_removal_that_is_refused_leaves_the_anchor_serving`. No test has two removals race.

## Cost
The command makes one more request.
