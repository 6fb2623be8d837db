# Bug 78: after one anchor's long absence, another's crash stopped the service

This is fixed for an anchor that was paused, and for any absence with `--trust-disk`. It stays open for an anchor that was cut off, when disks
are not trusted.

## How it showed
One anchor was paused for 14 s, a second died, and the first went on. The two that ran served nothing, although neither had restarted.

## Cause
A voter that is silent for 10 s loses its vote, so that the others can restart without it ([dead-voters.md](../dead-voters.md)). That leaves two
voters, and only both together can give the vote back.

## Fix
Leaving a vote where it is risks no token, so it is now taken only where that is needed. If just two voters would be left, a silent voter keeps its vote
in two cases:

- Its port still takes connections and holds them. The kernel does that for a process that is stopped or hung, and not for one that is dead.
  This lasts for 5 minutes at most, or until the port's queue of connections is full.
- The other voters have `--trust-disk`, so that their restarts do not wait for it anyway.

## What was tried
The obvious cure for the rest is to let the surviving voter go on with the third anchor, since each of two voters holds every commit.
No rule can allow that and keep the other promises. Call the voters A and B, and the absent anchor C.

1. In the first run, C is dead throughout. After 15 s, B goes down for a while and returns on an old or empty disk. A and B must serve again,
   because a restart is promised to be safe by then.
2. In the second run, C is only cut off. After 15 s, it is A that is cut off, and C is back. B and C cannot tell that from A's death, so under the cure
   they serve, and commit a token. Then C is cut off again, B restarts on the same old or empty disk, and A reaches B.

A has received the same messages at the same times in both runs, and B has the same disk. So they serve in the second run too, without the token. Only one disk was lost, and
promise 2 is broken. The choice is between this outage and the promise about restarts.

A refused connection could show B and C that A has really died. But a firewall can refuse too, so a token would depend on how the network
fails. A and B would also have to wait for C whenever both had restarted, as they do at a change of model.

## Test
`an_anchor_that_was_stopped_for_long_serves_with_a_second_when_the_third_has_died`,
`an_anchor_that_dies_after_it_was_stopped_for_long_loses_its_vote_at_once`, `with_trusted_disks_any_two_of_three_serve` and
`a_voter_that_is_away_keeps_its_vote_unless_three_can_vote_without_it`.
`an_anchor_that_was_cut_off_for_long_serves_with_a_second_when_the_third_has_died` is expected to fail.

## Cost
While a stopped anchor keeps its vote, another that restarts waits for it. That outage ends when the stopped anchor goes on or is restarted, and needs no forced
recovery. With `--trust-disk`, a voter whose disk is empty or corrupt now waits for a dead third anchor, however long that has been dead, unless it has been removed or replaced.

Since the fix for [bug 79](bug-79-restart-after-a-death.md), a firewall that resets an anchor's connections and refuses new ones costs it its vote after a second.

## Independent check
The argument holds. It does not help to ask that an anchor has not restarted, since in the second run none has when B and C serve. B could note in its secrets folder that it has gone on
with C, but a copy of the whole machine or a new disk lacks that note too. The fix's costs are [bug 89](bug-89-crash-beside-a-hung-voter.md) and [bug 90](bug-90-trusted-disk-lost-beside-a-dead-voter.md).

A second check asked whether the signs of an ended process, which the fix of bug 79 uses, would allow a cure. They do not. Even if A's process has really ended, it can return on its own disk beside an emptied B while C is cut off, and nothing
tells it that the other two went on. Those signs can also be wrong, which is harmless when a vote is taken, but not when one is given without a quorum.

## With a witness
Three anchors and [a witness](../witness.md) do not have this bug. It stays open for three machines.
