# Bug 436 (open): a full ledger takes an anchor past 1.5 GiB

## How it showed
Three real anchors ran the stand-in with the default storage. In 20 minutes, 64 keys erased 660,000 unknown streams, began 104,000 private chats, and stored replies with log probabilities until 250 of the 256 MiB were taken.
That nearly filled the room for tombstones, and two fifths of that for private chats. A snapshot was 163 MiB. One follower was paused for four minutes, so that it needed a snapshot.
Towards the end, 160 clients also asked for long strings under a schema.

| anchor | peak RSS of its own process, MiB | peak PSS with its grammars' processes, MiB |
|---|---|---|
| the leader | 1,085 | **1,653** |
| the follower that installed the snapshot | 1,362 | 1,469 |
| the other follower | 1,116 | 1,317 |

An anchor's own process should stay under 1 GiB, and under 1.5 GiB with its grammars. The gateway peaked at 128 MiB. No node crashed, and no replica was found to differ.
PSS was sampled every few seconds, and the grammars took at most 590 of their 740 MiB, so the true worst case is higher. This was one run, with a load average of 65 to 110 on 32 cores.

## Cause
The grammars' 740 MiB leave an anchor 796 MiB. That figure dates from when tombstones had a quarter of `--storage-mib`, and the state was held once. Both have changed since.

- The ledger may be charged 624 MiB: 256 for streams, 240 for [tombstones](bug-165-full-records-lose-tombstones.md), and 64 each for private chats and refusals.
- A replica also keeps [its last checked state](bug-237-a-replay-doubles-the-memory.md) and [its last agreed one](bug-236-damage-that-a-replay-repeats.md), and replays its log into a twin. These share unchanged memory with the live state,
  but ids are random, so some thousands of new tombstones change most nodes of their maps.
- A follower that installs a snapshot holds the bytes and the new state beside all of those.

These parts come from reading the code. The tests measure some of them, as shown below.

## What is fixed
A record is kept in four ordered maps: the entries, their checksums, and the indexes by age and by account. The leaves of those maps had a fixed size, and a third to a half of each was empty.
They are now [sorted runs](../../crates/ledger/src/state/compact_map.rs) of at most 32 entries, each allocated at its exact length and shared between versions of the state until it changes.
A snapshot is decoded straight into them, where each map used to be held twice for a moment. The encoding, the charges and [the checks for damage](bug-164-corrupt-replica-serves-until-a-checkpoint.md) are the same, so no caller is refused sooner.

| in a ledger that is full of the smallest streams | before, MiB | after, MiB |
|---|---|---|
| 289,000 ended streams and 249,000 private chats | 248 | 226 |
| tombstones, until their room is 91% full | 112 | 74 |
| filling it to 98%, which makes 481,000, while the last checked state is held | 162 | 85 |
| the snapshot's bytes | 65 | 66 |
| the state that they encode | 308 | 283 |
| in all | 895 | 734 |

With streams that each have 4 KiB of metadata, the total fell from 1,243 MiB to 1,080. All these figures are sixteen times what was measured with a sixteenth of the room.

A map of 750,000 tombstones was also measured at its full size. When it had been filled, each took 200 bytes, where it took 350. Then all of them were replaced twice, while an older version was held.
That left the process with 210 MiB, where it had 388, so the runs of many lengths do not fragment the heap much. Both kinds of map then had the same encoding.

## What is still open
Large streams take nearly all that they are charged, and a follower holds them three times: in its old state, in the snapshot's bytes, and in the new state. Three times the 256 MiB of storage is nearly all of its 796 MiB.
The run on real anchors was not repeated. A saving of 160 to 180 MiB would leave that follower above 1 GiB.

A fix needs a snapshot that is decoded as it arrives, or from the disk. That has not been built. A follower already drops its last checked and agreed states before it decodes a plain snapshot,
but it drops them only afterwards if it derives the state from a leader's commands. Dropping them sooner was not tried: a check that ran meanwhile would decode one more state from the disk.

Less room for tombstones would refuse keys that are promised 145 streams a second, and less for grammars would pause replies with schemas. A smaller `--storage-mib` helps only in part, since tombstones keep their room.

## Test
Two tests fill a sixteenth of the default room, and measure what the follower then holds, in a process of its own.

- `a_follower_with_a_full_ledger_installs_a_snapshot_within_the_anchors_memory` has the smallest streams. It used to be expected to fail, and passes with the same load and limit.
- `a_ledger_that_is_full_of_large_streams_is_installed_within_the_anchors_memory` shows the rest, and is expected to fail.

`a_map_and_its_earlier_clones_behave_and_are_encoded_as_standard_maps_are` compares the new map with the standard library's, through random changes and snapshots.

## Cost
Each change copies a run. These times are from one run with 750,000 tombstones, in the tests' build on a busy machine, so they are rough.

| | before | after |
|---|---|---|
| adding a tombstone | 5 µs | 13 µs |
| finding one | 4 µs | 5 µs |
| expiring one | 12 µs | 15 µs |
| encoding all of them | 0.63 s | 0.48 s |
| decoding all of them | 0.43 s | 0.32 s |

## Independent check
An independent check of the smaller maps found no fault. With the old maps put back, the first test failed with 895 MiB. With the new ones, the two tests measured 734 and 1,080 MiB in each of three runs.

Maps of up to 200,000 keys took 7 million changes, in ascending, descending and random order, with mass removals, clones and snapshots between them. Their lookups, ranges, equality and encoding
matched the standard library's map, and their encoding matched the old map's. Unsorted and repeated keys were decoded as before, and truncated encodings were refused.

In 3,000 trials, one bit was flipped in an entry, in its key, in the key of its run or in the map's length, and the map was then read, changed and encoded. The damage was caught in 2,678, and no trial gave a wrong answer.
The two indexes still have no checksums. By the code, damage to the first key of one of their runs can now delay the expiry of that whole run, and not just of one entry.

One command expires all that is due, so a change of vocabulary or a shorter retention holds up the ledger for longer than it did. Expiring 750,000 tombstones at once, while a clone was held, took 5.9 and 8.6 s of processor time
in two runs with random ids, where it took 5.4 s. With ascending or descending ids it took 2.0 to 2.7 s, where it took 0.8 s. These are from the tests' build on a busy machine. No real anchors were run.

## Since snapshots are confirmed
A replica now holds [one confirmed state](../confirmed-snapshots.md) where it held a checked one and an agreed one, and frees it before it decodes a snapshot. That has not been measured.
A snapshot is still received into memory. The live state is not dropped first, because its readers would act on an empty ledger.

## A snapshot is received to disk
A follower now writes a snapshot to a file as it arrives. It then frees its ended streams and tombstones, and decodes the file without holding its bytes. The rest of the old state stays, so the pass loop sees nothing strange,
and a question about a stream is refused until the new state is in place. Holding the state's lock instead would have stalled every reader for seconds.

Three real anchors were given 104,000 private chats, 550,000 erasures and 250 MiB of stored replies, which made a snapshot of 298 MiB. A follower was paused until it needed one. No grammars ran.

| | that follower's peak RSS, MiB | the largest peak of the other two, MiB | s until it served |
|---|---|---|---|
| before | 1,179 | 787 | 4.8 |
| received to disk, with the old state freed | 865 | 752 | 3.5 |
| also decoded from the file | 643 | 804 | 3.6 |

Another run of the last row gave 649 and 792 MiB. It took 29 s, on a machine so crowded that the cluster went through nine terms meanwhile.
In a forced recovery, the survivors' peaks fell from 1,310 and 1,369 MiB to 798 and 765, since they [no longer hold a second state or copy the ledger](bug-75-long-pause-after-forced-recovery.md#the-state-is-rebuilt-during-the-outage).

Every anchor now stays under 1 GiB, and both tests pass. One that installs nothing reached 811 MiB under the peak's load, which is over the 796 that full grammars leave it. That was not profiled.
