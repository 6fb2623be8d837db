# Bug 1084: a leader with slow syncs took a vote beside a hung disk

**Found by** an independent check of the fix of [bug 1060](bug-1060-demotion-is-late-on-slow-disks.md), on real processes. That fix caused it, and was never released.

**How it showed.** The leader's syncs took 1 s. One follower was killed, and the other's disk hung 0.3 s later. The killed anchor lost its vote. After its return the two healthy anchors served nothing until the hung disk came back, as in [bug 1048](bug-1048-restart-beside-a-hung-disk.md).

**Cause.** Before a demotion, most of the remaining voters must store a new entry. To save a sync, the fix of bug 1060 counted any entry as new that was neither committed nor on the leader's disk. But with one voter dead, nothing commits ahead of the leader's disk. So a fast follower held such entries from before its disk hung, and passed the check.

**Fix.** That half of the fix is undone: only an entry that was logged after the check began shows that a disk works. The other half stays, since it changes only when a new leader asks the voters who is absent.

Counting from what each voter held when the check began was considered, and not built. A voter's answer can still be on its way when its disk hangs, so that too would count old work.

**Cost.** Under load a demotion takes one more sync. In simulated time, a restart 2 s after the leader's exit is safe with syncs of up to 135 ms, where it had been 165 ms.

**Test.** `a_leader_with_slow_syncs_takes_no_vote_beside_a_hung_disk` tries syncs of 0.3 to 2 s, and a disk that hangs 0 to 0.9 s after the kill. Without the fix, 9 of its 16 cases fail.
