# Bug 237: the replay of the disk doubled an anchor's memory

## How it showed
An independent check of [bug 181](bug-181-sound-replica-is-overwritten.md) filled the storage of three real anchors. Eight keys and 400 clients stored replies with log probabilities, and erased others to leave tombstones.
One follower was then paused past a snapshot, and resumed while the other was paused. The snapshots were of about 120 MiB.

| peak memory, in MiB | with no replay | with a replay from the disk | with this fix |
|---|---|---|---|
| an anchor that compacts its log | 400 | 814 | 519 |
| the leader, after it has been copied | 488 | 904 | 523 |
| the follower that installs the copy | 793 | 823 | 808 |

The first row is for 130,000 to 150,000 tombstones, which is a fifth of their room. The run with no replay was faster, and had 290,000 by its end. An anchor's grammars may take 740 MiB more, so 814 MiB could already pass 1.5 GiB.

## Cause
Each replay read the whole stored snapshot, and decoded a second state from it.

## Fix
A replica keeps the last state that it checked or restored, which shares with the live one all that has not changed since. A replay begins there. Shared memory may have gone bad in both, so the kept state is
digested again first. Only if that digest has changed is the stored snapshot decoded.

## Test
`a_replay_decodes_no_second_state_until_the_memory_that_it_shares_has_gone_bad` fails with the kept state switched off.

## Cost
A replay takes one more digest, and no decoding. What has changed since the last snapshot is held twice until the next, which was about 120 MiB above. So an erased stream stays in memory for as long as it stays on the disk, though nothing can read it.
A replica whose memory has gone bad still decodes a second state, once, before it restarts.

## What was not shown
The room for tombstones was not filled, and no grammars ran. A later run with both passed the limit, which is [bug 436](bug-436-full-ledger-passes-the-memory-limit.md). The machine had five to ten times as much work as cores, and more in each later run, so the times say little. The copy with no witness took 16 s with a replay from the disk,
and 48 s with this fix, during which the leader had to be elected again. The last run also served nothing for 13 s while the shared disk did not sync.

## Independent check
It ran in simulated time only. The scenarios' machine now has a record that its clones share. Damage to it reached neither a copy nor a disk, in `damage_that_the_last_checked_state_shares_reaches_neither_a_copy_nor_a_disk`,
which fails if the kept state is not digested again. So bug 181 is not back for old records, and that rests on the digest and not on the checksums of bug 164. By reading, what the ledger leaves out of its digest is either counted afresh
for each replay, as the totals are, or verified as it is encoded. The scenarios with random faults, installs, recoveries and truncations ran thousands of replays with no false alarm, and none had to decode a snapshot.

One fault was found and fixed: [a state that could not be checked was kept too](bug-239-unchecked-state-becomes-the-baseline.md). No promise covers erased text in the ledger's memory, where the log already held it until the next compaction.
Memory was not measured again.
