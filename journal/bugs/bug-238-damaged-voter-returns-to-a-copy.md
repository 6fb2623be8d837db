# Bug 238: a damaged voter that returns to a leader and its copy stops the service

This is fixed, since [a snapshot now counts only if two replicas computed it](../confirmed-snapshots.md). Its test passes, with a fault that outlasts a restart in place of a damaged snapshot, which can no longer be made. The rest of this file is from before that.

## How it showed
An independent check of the partial fix of [bug 236](bug-236-damage-that-a-replay-repeats.md) damaged a follower in simulated time, and kept it away until it had lost its vote. The leader was sound.

| the other follower | the damage | with that fix | without it |
|---|---|---|---|
| needs no copy | in memory or on the disk | repaired, with no pause | the same |
| copied the leader before the first went away | in memory or on the disk | repaired, with no pause | the same |
| copies the leader while the first is away | in memory | cured by its own restart, with no pause | repaired, with no pause |
| copies the leader while the first is away | on the disk | **nothing is served** | repaired, with no pause |

So it takes three faults together: an absence, a copy during that absence, and damage that has passed the replay and reached a snapshot, as with a faulty release. The damaged voter must also return
while it can still catch up from the log, and within one interval of compaction of the copy, which is at most 5 minutes. A corrupt file is not such damage, since its anchor empties the disk and becomes a copy itself.
The two sound anchors then restart once, and serve again when an operator has [emptied the damaged one](../../docs/runbooks.md#only-two-anchors-vote).

A follower now [computes its own state](bug-236-damage-that-a-replay-repeats.md) when it needs a snapshot, and the damaged voter is then repaired with no pause. The last row is left only where the leader has [no history to send](bug-370-leader-with-no-history-is-copied.md),
and the tests of that row turn the history off.

## Cause
A copy is no second witness, so one original stands against another and no state has a majority. This was already so if the damaged voter had kept its vote, as a cost of [bug 180](bug-180-a-copy-outvotes-the-sound-replica.md).

## Why it stays
The three anchors hold the same as in bug 236, where the leader is the damaged one: two equal states, of which one is a copy, and a third that differs. Any rule that repairs the follower here overwrites the only sound state there.
That loses data for good and in silence, while this stops the service, raises an alarm and loses nothing. So the fix of bug 236 was kept.

## Test
`a_damaged_follower_that_returns_soon_after_the_other_has_copied_the_leader_stops_no_one` is expected to fail, and passes with the fix of bug 236 switched off.
`a_damaged_follower_that_has_lost_its_vote_is_repaired_while_the_others_serve` shows the single fault, and `emptying_a_damaged_follower_that_has_returned_to_a_leader_and_its_copy_has_all_serve` the remedy.
