# A dead voter loses its vote

## The problem
A voter that restarts must hear from every other ([rejoining.md](rejoining.md)). So if one anchor was dead and another
restarted, the cluster stopped serving until the dead one returned. That always happened with three anchors. With four
or five it happened too, unless a spare anchor had taken over the dead one's vote, which took a minute.

## Options
| | verdict |
|---|---|
| stop waiting for the dead voter, and let it keep its vote | **unsafe**: the checker loses a commit in 9 events |
| believe a disk that looks whole, as etcd does | **unsafe** with an old copy, in 11 events. Offered as `--trust-disk` to sites that have none |
| **demote it after 10 s, and promote it when it has caught up** | chosen |

Since the fix for [bug 79](bugs/bug-79-restart-after-a-death.md), a voter whose process has ended is demoted after about a second.

With three anchors that leaves two voters, who are both needed, as they were anyway. The price is paid in one case: the third was only
cut off, and one of the two fails before it has its vote back, where 0.1 would have gone on. The way back takes two entries, and the
anchor does not serve until they are committed, so an operator who waits for `serving` never meets that case.

## The models
`tests/models` checks every order of events, with the "dead" voter alive throughout and one disk at a time old or empty.

| | campaigns | restarts | states | in the tests |
|---|---|---|---|---|
| three voters, to two, and back | 2 | 1 | 0.9 million | yes |
| | 1 | 2 | 0.2 million | yes |
| | 2 | 2 | 5.1 million | yes |
| trusted disks, which may be emptied and are never old | 3 | 2 | 1.1 million | yes |

None has a violation. The tests also insist that the checker catches a vote given back before its holder is consulted, and a disk
trusted while it is still catching up. It first missed the latter, because the model copied a log in one step. Five voters becoming
four is not modelled; four becoming three is.

## Three older faults that moving votes brought out
Votes used to move rarely. A scenario that takes them after 0.35 to 1 s, amid kills, firewalls and bad disks, failed on 1 seed in 400,
and the scenario of joining and leaving on 1 in 100. Each cause now has a test of its own.

- **Acknowledged entries left a disk before the snapshot that replaced them was on it.** When a snapshot conflicts with the log, openraft
  first clears all that it does not know to be committed, which after a restart is all since the last snapshot. A crash just then left a
  disk that had lost its promises. The log now defers that truncation to the commit that stores the snapshot.
- **A replica with no vote could set a floor that no one could reach.** One that is about to vote, or has just ceased to, is consulted. If it
  alone had the leader's last entry when the power failed, no one could be elected. It is now sent only what is committed.
- **A demoted voter could still campaign**, as openraft allows until it knows that its demotion is committed. The model had assumed
  otherwise. Told the truth, it lost a commit in 15 events. Such a replica now asks for no votes.

The first idea for the second was to leave such a replica out of the floor. On paper that is unsafe: while two voters become three, it and one of
them can commit an entry that the leader has not synced.

## A race that let the second fault back in
Seed 1748 of the simulation, at 702bd48, ended with no leader. A voter was being removed, the third anchor was cut off, and the leader then lost its disk.

*Our first explanation was wrong.* We blamed the removal for going ahead while the replacement was still joining. But the same deadlock needs no
replacement at all. The leaving voter had been sent its own demotion before that was committed, which the rule above forbids. It then had the
longest log, so it refused every other candidate, and it could not campaign itself.

The leader withholds such entries until they are committed, or until their receiver votes again. It read the second condition from a copy of the membership that
another task updates. For a moment after the demotion was logged, that copy still listed the old voters, and so the wait ended at once. The log itself must now agree.
The scenario `a_leader_can_lose_its_disk_while_a_removal_has_reached_no_other_voter` deadlocked on the fourth of its eight seeds before this change.
With this change alone applied to 702bd48, seed 1748 meets the same faults at the same moments, and passes.

The change that we first thought of was made as well, since two voters survive no failure: a living voter that is being removed keeps its vote while a
replacement is catching up. That needed a second fix. A newcomer that had not yet answered counted as silent since the leader's election, and so as lost.

The models needed no change. They let a leader send any entry to anyone and check that nothing committed is lost, which held here too. They do not check that
a leader can always be elected, and so could not have found this. The sequence of memberships that the policy now prefers is their `REPLACEMENT`.
