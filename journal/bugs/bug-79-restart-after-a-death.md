# Bug 79: two of three serve nothing if one restarts just after another's death

This is fixed for a restart 2 s or more after another anchor's process has ended. It stays open for an earlier restart, for a machine that has gone silent, and for a
power cut. A restart at the very moment of a death, and a power cut, have no safe cure unless disks are trusted, and `--trust-disk` is that cure.

## How it showed
One anchor died, and another was restarted 3 s later on its own disk. The two served nothing until a recovery was forced. The same happened
when all three lost power and two returned.

## Cause
A voter that restarts waits to hear from every other voter, because it cannot tell whether its disk is an old copy ([rejoining.md](../rejoining.md)).

## Fix
A dead voter used to keep its vote for 10 s. It now loses it after little more than a second, if every other voter says all of this of it (`membership/silence.rs`):

- It has closed a link that was in use, as the end of a process does. A firewall that only refuses new connections leaves the old ones silent.
- Its port refused a connection both before and after a second of calls. A proxy that takes a connection and closes it does not count.
- It made no call during that second.

Taking a vote is safe at any time, and the model checks take it from a voter that is alive throughout. So a wrong judgement risks no token. The vote of a process that has ended is also of no use until that anchor has restarted and
heard from all the others. Nothing changes with `--trust-disk` or with five voters, where one restart beside a dead anchor does not stop the service.

## What was tried for the rest
We looked for a rule under which B, which has restarted, and C could serve without A. Take any such rule, and two runs that are alike until a moment at which all
three vote, and a copy is made of B's machine. From then on, C hears nothing from the others for a while.

1. In the first run, A dies at that moment and B loses power. B starts on its own disk, and reaches C. The rule lets them serve.
2. In the second run, C is merely cut off, and A and B commit a token. Then A dies or is cut off, and B is started from the copy. It reaches C at the same time as in the first run.

B has the same disk in both runs, and C has received the same messages. So they serve in the second run too, without the token, and
give its position to another. That breaks promises 2 and 5 with a single old disk. If C loses power at that moment in both runs, the same argument covers the power cut.

So the two runs must be told apart by something that B does not lose with its disk, or C does not miss.

| idea | why it does not do |
|---|---|
| a counter outside the data folder | It would have to be synced with every commit, and a snapshot of a virtual machine restores it along with the folder. |
| a mark left by an orderly stop | A copy made while the anchor was stopped has the mark too. |
| a counter in a TPM, or a witness | It is hardware that we cannot assume, or a fourth server. |
| B promises C to commit no more with A | It helps only if B lives long enough after A's death to say so, which in the first run it does not. |
| committing on all three while all three vote | C would have every token, but any one anchor's failure would stop commits until the other two had agreed to go on without it. That agreement is a commit that C misses, so the argument applies to it. |

The fourth idea is what taking a dead anchor's vote does, and the fix does it sooner. It cannot do so for a machine that has gone silent, because that looks like a partition. Every vote that is taken from a running anchor opens
[bug 78](bug-78-two-voters-then-a-crash.md), which every short partition would then meet. A first version of the fix asked only for refused connections, and two scenarios of recovery failed on just that.

## Test
`two_of_three_serve_if_one_restarts_just_after_the_third_has_died`, which was expected to fail, and `two_seconds_after_a_process_has_ended_another_anchor_can_restart_on_any_disk`. Four more check that no vote moves
without need and that restarts stay safe:

- `a_restart_moves_no_vote_if_it_is_quick_or_if_the_others_could_restart_too`
- `a_rolling_restart_keeps_the_service_up_however_long_each_anchor_is_down`
- `a_vote_is_not_taken_early_unless_every_other_voter_has_seen_the_process_end`
- `an_anchor_that_was_cut_off_for_5_s_serves_with_a_second_when_the_third_has_died`

`two_of_three_serve_if_one_restarts_just_after_the_third_has_lost_power` and `two_of_three_serve_if_the_third_does_not_return_from_a_power_cut` are
expected to fail. `with_trusted_disks_any_two_of_three_serve` runs such steps with `--trust-disk`, and passes. The model check
`ceasing_to_wait_for_a_dead_voter_that_keeps_its_vote_loses_a_commit` finds the lost token.

With the fix, 1,200 seeds of the simulation passed. So did real processes, in the case that first showed the bug and in rolling restarts with each anchor down for 0.2 to 3 s.

## Cost
An anchor that is down for over a second now loses its vote, and must get it back before it serves, which takes two more entries. If another anchor dies in that moment, service waits ([bug 146](bug-146-death-while-a-vote-is-returned.md)). With four anchors, the fourth takes the vote and keeps it.
A firewall that resets an anchor's open connections and refuses new ones meets bug 78 after a second, where it took 10 s. And since the other two no longer wait for that anchor, they go on by themselves if a recovery is forced on it
out of their reach ([bug 91](bug-91-returning-voters-split-the-ledger.md)). A report of silence has one more field.

## Independent check
The argument holds for a power cut, and for a restart right after a death. The check proposed the shorter wait for a voter whose port refuses every other.

A second check ran 1,200 seeded orders of stops, restarts on any disk, cuts and hangs, with and without the fix. No commit was lost in either, and every cluster served once all its anchors ran. That includes a staggered stop and any order of starting,
which `three_that_are_stopped_one_by_one_serve_in_whatever_order_they_are_started` now tests. It found one regression, bug 146. The scripts of bugs 41 to 45 and 78 hold, as does that for a restart after a death. The one for a power cut still fails.

It agrees that no rule can serve after a power cut, or after a restart at the moment of a death, since B's disk and all that C has received are the same in both runs. The 10 s for a silent machine are a choice and not a necessity:
any shorter time is as safe, and trades this outage for that of bug 78.

A further check ran 21 changes of model and 44 rotations of certificates on three real servers under load. In most, one anchor was killed or stopped for 0.2 to 4 s at a random moment, or all were restarted in turn.
All three got their votes back each time, and no accepted reply was cut or changed. No request was refused during the rotations, though one that met a stopped anchor had to be run again.

## With a witness
Three anchors and [a witness](../witness.md) do not have this bug. It stays open for three machines.
