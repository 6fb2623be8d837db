# Mirroring the KV cache

**The problem.** When an anchor died at `peak`, its clients waited 3 to 3.5 s while each survivor prefilled 36,000
tokens. Having the standby compute every token as well had already proved too costly ([failover.md](failover.md)).
Copying a token costs an eighth of computing it. Separately, only the same chat could reuse a cache, so a shared system
prompt was prefilled for every request. [docs/kv-cache.md](../docs/kv-cache.md) says what was built.

## The figures
At `815066c`: `bench failover --arm mesh --streams 300`, seeds 1 to 5, each row on its own 8-core VM. The longest gap in each run, in ms.
"Others" began on a surviving anchor, and include any that were later moved to even out load. No output differed and nothing was refused.

| | streams that moved | others | the aim |
|---|---|---|---|
| the leader killed | 538, 597, 480, 521, 563 | 202, 286, **323**, **441**, **411** | 1,000; others 300 |
| a follower killed | 536, 484, 508, 496, 553 | 250, 241, 215, **446**, **304** | the same |
| `--dataset trace --clients 200` | 912, 748, 650, 734, 722 | 500, 564, 691, 616, 623 | 1,500 |
| SIGTERM, done in 1.4 to 1.8 s | 209, 236, 217, 203, 220 | **301**, 208, **390**, 183, **290** | 250 |
| drain, done in 1.5 to 1.6 s | **275**, **306**, 225, 196, 238 | 219, 195, 192, 187, 224 | 250 |
| three killed in turn | **5,834**, **5,590**, **5,383**, **5,818**, **5,554** | | 5,000 |
| a link of 10 Gbit/s | 606, 596, 530, 560, 550 | 263, 284, 264, 364, 264 | 1,500 |
| a link of 1 Gbit/s | 2,898, 2,567, 2,350, 2,600, 2,391 | 687, 651, 643, 647, 639 | 3,000 to 3,500 |
| no mirroring (seed 1) | 2,854 | 692 | |

**Three kills were a miss,** until [the copies outlived the process](crashes-in-turn.md). An anchor serves again a quarter of a second after it is killed, so all three lose their memory before anything
can be copied twice. Prefilling all 216,000 tokens takes 4.5 s by the formula, before any pass's fixed cost. The others' longest gaps belong
to a few streams a run (at p99 the kills gave 201 to 303 ms); what they were waiting for was not traced.

| TPOT at `peak`, p50 / p99, in ms | no mirroring | mirroring | |
|---|---|---|---|
| no peers, seeds 1 and 2 | 45.5 / 46.9, 45.0 / 46.5 | 46.2 / 47.9, 45.6 / 47.1 | 1.3 to 2.1% slower, at 5.5 Gbit/s |
| mesh | 31.0 / 35.4, 30.8 / 35.0 | 31.8 / 35.8, 31.4 / 35.7 | 1.1 to 2.6% slower, at 7.7 Gbit/s |

In `shared`, anchors prefilled 1.02 times what they had to, in both arms, and nothing was refused.

**On separate machines**, three anchors of 3 cores ran under `chaos load --load peak` with 600 peers. Each in turn was cut off for 7 s, with longest
gaps of 1,037, 919 and 1,029 ms, and then lost its power: 652, 655 and 882 ms. Two million tokens were checked, with no violation.

**`ShortGaps`** at peak went from 5 s to 1 s. It allows 3 s when an anchor falls silent, or within 10 s of another fault, since a lease can grow to 2 s and
the streams are not yet spread evenly: with faults 2 to 4 s apart, two runs of `chaos` had reached 2.2 and 2.6 s, both for a pause.

## Copy as you go, or fetch after the failure
The rival moves a stream to an anchor that does not have its copy, which then fetches it while it also prefills. A dead anchor's own memory is gone,
so after a crash even the rival needs a copy to have been kept somewhere. It was built in `f495feb` and removed in `815066c`. Whole anchors in simulated time, at
`peak` with no peers, seeds 1 and 2:

| a follower killed | longest gap | the median stream's longest |
|---|---|---|
| **the copy is already at the new owner** | **449, 464 ms** | 220, 224 ms |
| fetched after the failure | 1,304, 1,471 ms | 576, 622 ms |

The link carries 24,000 tokens a second and an import 190,000. For SIGTERM the rival's gaps were as short (235 and 210 ms), since moves are paced,
but it took 6.7 and 7.0 s. Fetching stays, for a chat's next turn. A fixed standby lost to one chosen by load: see [placement.md](placement.md).

## Choices that were made by reasoning, and not measured against a rival
- **Eviction is by a finished stream's whole table,** from its end, with a count of holders on each block. That one mechanism is LRU, keeps a prefix longer
  than what follows it, and erases exactly the blocks that only one stream used.
- **An owner keeps its own exports** in host memory. Sending then never touches the model's thread, and a stream that has just been imported is mirrored
  again with no export. It doubles the host memory needed.
- **A standby is first asked what it has.** So neither side remembers what was sent, and a shared prefix, a lost link and a restart are one case.
- **The checksum is checked just before the import,** not on arrival, so that it covers host memory too.
- **Imports stop for a pass every 100 ms.** That delays the last of the moved streams by a pass, and bounds the others' wait.

## Planted bugs
The first five are in `scripts/plant-bugs`. The simulation's link loses, repeats, damages and misplaces one copy in eight.

| planted | caught by |
|---|---|
| a damaged block is imported | 16 of 32 seeds |
| the checksum ignores the block's name, so a misplaced one is imported | 9 of 32 |
| a rejected block is counted as cached | 16 of 32 |
| blocks are freed late, after an import into them | 25 of 32 |
| copies are never erased | 5 seeds, of under 32 |
| the blocks after a lost one are imported in its place | **none of 48 seeds**; the property test of a hostile link |
| a shared block is used before it is computed | **none of 48 seeds**; four unit and property tests |

The simulation's short prompts evidently seldom reach those last two paths.

## What was wrong at first
- *A planned move cost up to three passes.* SIGTERM and drain gave 330 and 294 ms, because the old owner's pass in flight was thrown away at a random moment.
  A stream now moves just after its tokens are committed, and half as many move at a time. The two changes were not measured apart.
- *Every owner picked the same standby.* With 40 streams on each of 30 sleeping anchors, the busiest link carried 3.5 Gbit/s, against 2.6 with three.
  The choice now counts what an anchor is sent by all owners. In a unit test of 1,200 streams the busiest went from 1.6 times the mean to 1.07.
  The run of 30 processes was not repeated.
- *A stream that shared a rejected block waited a pass for nothing,* since imports were chosen before it had skipped what another stream had computed.
  The property test of a hostile link found that.
- *The simulation's faulty link did nothing,* since it misread the link's greeting, and every seed passed. The test now requires that some copies were rejected.
