# Bug 163: two voters that differed both went on serving

## How it showed
With two voters, one replica's state was corrupted, and a snapshot took the damage to its disk. Both replayed their disks, still differed, and
served, so an answer depended on which was asked. If a third anchor then returned, it copied the leader and was given a vote. A corrupt leader
so gained a majority, and the only sound replica emptied its disk.

## Cause
A difference with no majority was only logged, once the replay had not cured it.

## Fix
A replica that a voter contradicts, with no majority on either side, stops serving and says why. While the leader is in that position it confirms
no read, so that no learner serves either, and it gives no learner a vote. It goes on logging checkpoints, and service resumes at the first on
which a majority agrees.

## Test
- `if_a_disk_is_corrupt_too_two_voters_keep_their_copies_and_serve_only_once_one_is_emptied`. It replaces a test which required that both serve.
- `a_third_anchor_that_copies_the_corrupt_voter_neither_serves_nor_outvotes_the_sound_one`

## Cost
Two voters that differ are now an outage, until [an operator empties one](../../docs/runbooks.md#only-two-anchors-vote). An anchor's status has one more
reason for waiting. A replica that restarts forgets the dispute, and serves until the next checkpoint, which is [bug 164](bug-164-corrupt-replica-serves-until-a-checkpoint.md).

## Independent check
A third anchor could still outvote the sound voter, if it returned before the next checkpoint or the voters restarted during the dispute. That is
[bug 180](bug-180-a-copy-outvotes-the-sound-replica.md). The check found no false outage. A dispute needs two digests of one entry that differ, and when a
follower of three was corrupt while another anchor was paused, the sound copies were kept and service came back. The ledger's clock stops during a dispute, so nothing expires.
The test that was replaced required a wrong answer, and the new one keeps its other assertions.
