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

The parts come from reading the code, and were not measured one by one.

## Fix
None has been built. Less room for tombstones would refuse keys that are promised 145 streams a second, and less for grammars would pause replies with schemas. Even with no grammars, that follower came within 174 MiB of the limit.
A fix needs tombstones that take less memory and are not copied as the state changes, such as sorted runs that are never modified, and a snapshot that is decoded as it arrives. That changes how the ledger is stored and checked.

A smaller `--storage-mib` helps only in part, since tombstones keep their 240 MiB.

## Test
`a_follower_with_a_full_ledger_installs_a_snapshot_within_the_anchors_memory` is expected to fail. It fills a sixteenth of the default room, and measures what the follower then holds, in a process of its own.
