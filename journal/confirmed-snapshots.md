# A snapshot counts only if two replicas computed it

## The problem
A replica could store its own state as a snapshot, and send it to a follower, on its own word. If it had applied a command wrongly, the mistake replaced the log from
which the right state could be computed. Eight fixes ([163](bugs/bug-163-two-voters-that-differ-both-serve.md), [180](bugs/bug-180-a-copy-outvotes-the-sound-replica.md),
[181](bugs/bug-181-sound-replica-is-overwritten.md), [236](bugs/bug-236-damage-that-a-replay-repeats.md), [239](bugs/bug-239-unchecked-state-becomes-the-baseline.md),
[370](bugs/bug-370-leader-with-no-history-is-copied.md), [464](bugs/bug-464-history-fills-the-disk.md) and [465](bugs/bug-465-emptying-a-voter-does-not-end-a-dispute.md))
each tracked more exactly where a state had come from: a copy, an unchecked snapshot, a history in memory, a history on the disk. Each left a narrower case, and two
expected failures showed them. In one a sound voter was overwritten, and in the other two sound anchors served nothing.

## The wrong guess
Bug 370 argued that the log cannot be kept until a second replica agrees, because it holds erased text and a voter can stay away for ever. But the second replica need not be the
one that is away. Every commit is on two replicas, and either can compute a digest. So agreement is missing only when nothing commits, and in such an outage erased text may stay anyway.

## The rule
A replica holds the state at its latest confirmed checkpoint. Only that state is stored or sent, and its bytes must have the confirmed digest. The log after it is kept, so a follower
that installs it applies the rest itself and is as good a witness as any. A sole voter confirms each checkpoint by replaying the log from the one before.

| option | why not |
|---|---|
| Send the stored file | It can be five minutes old, so the follower would apply five minutes of commands. A leader whose disk hangs could also not be copied, which a scenario requires. |
| Ask for a checkpoint when a compaction is due | Erased text waits for two compactions, the leader's and a late follower's, and each would wait for its checkpoint too. Storing what is already confirmed adds that delay once. |
| Require a majority to confirm | With five voters every follower would need links to three others. The leader still hears a majority, so it notices if it is in a minority of two. |
| Repair an outvoted replica by a restart alone | Its disk is sound, but a faulty release computes the same wrong state again. |

A snapshot is now older than the live state by up to one interval between checkpoints. That interval is therefore at most an eighth of the interval of compaction. Erased text leaves in at most
0.125 + 0.9 + 0.9 intervals, and the promise allows three. The scenarios of erasure, which allow two, pass unchanged.

A replica stops serving once commits have gone on for half an interval with nothing confirmed, or for 15 s if that is longer. Without the floor, a retention of 10 s would turn one slow digest into an outage.

## A disk that is corrupt or outvoted
It used to be emptied at once, although the other holder of its last commits might die before it had caught up. Its files are now renamed to `damaged-*`, and deleted when the replica
serves beside another voter. Taking them back automatically was rejected, since nothing can tell which of their bytes are good. A lone anchor has no one to catch up from. It used to
begin an empty ledger in silence, which forgot which chats were private. It now stops and changes nothing.

## Checks
`tests/models/snapshots.rs` searches every order of wrong applications, comparisons with any set of answers, compactions, installations, restarts and lost disks, with the real tally.
Three voters and four entries give 616,000 states. It also covers learners, and four and five voters. It catches each of three planted bugs: sending the live state, storing it, and
taking silence for agreement. It does not model a sole voter, or two faulty replicas.

On real processes, a lone anchor with a retention of 12 s was restarted twice from its snapshot under a light load, and no replay differed. One run of chaos gave three anchors an old, an empty and a
corrupt disk, a pause, a blackout and a lost quorum. No state differed, and all 215 pieces of erased text left the disks. One reply paused for 1,255 ms when the leader was killed, which is over the limit.
The load average was then about 128 on 32 cores, so that run says nothing of pauses.

## What it costs
- Emptying one of two voters no longer ends a dispute, since the emptied one computes its own state again. A third anchor, a mended release or a recovery does.
- A follower that catches up just after an outage can be sent text that was erased just before it. That text leaves at its next compaction.
- A sole voter computes three digests at each checkpoint where it computed one, which is up to 6% of a core. That is calculated, and was not measured.
- A leader whose confirmed state has gone bad in memory restarts, where it used to fall back on its live state.
- In a ledger that has never been compacted, an anchor with a faulty release is outvoted again and again until the first compaction, since it is sent the whole log.

In return, a compaction writes the state once where it wrote it twice, a cluster's replicas replay nothing, and each holds one state fewer.
