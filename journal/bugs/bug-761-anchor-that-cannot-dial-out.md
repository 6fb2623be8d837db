# Bug 761: an anchor that could not dial out stopped the other three

## How it showed
An independent check of replication cut the power of three anchors and a witness. The former leader came back able to take connections but not to make any, and the others never elected a leader.

## Cause
It answered their surveys, so its last entry, which was never committed, became their floor. It could not lead, so no one reached that floor.

## Fix
After 2 s with no leader, a voter takes the floor that it would have had if the longest logs had not answered. It does so only where it could have gone on without them: with locked voters, or with a trusted disk. The model of locked voters already lets a survey leave out any one voter.

## Test
`the_others_serve_after_a_power_cut_although_the_longest_log_cannot_dial_out`.

## Cost
Two disks that are old copies together are no longer safe if the only current log cannot win an election for 2 s. That was never promised. Voters that are neither locked nor trusted still wait, as they do for one that has not returned.
