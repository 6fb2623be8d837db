# Checking the promises from outside

[promises.md](../docs/promises.md) lists the rules. This is why they have that shape, and what the runs showed.

## The oracle cannot show durability
A lost token is made again from the seed, so a cluster that never synced anything would still match
`generate`. Three other signs are used: a resume that is refused because the ledger holds less than the client
was given; replies with no seed, which a second stream cannot repeat; and tokens that keep coming with no
quorum. Random kills seldom leave a trace of the first, because a survivor makes the tokens again within a
second. So two faults are staged: `ambush` and `amnesia`.

## The checks can fail
Each bug was planted by hand and run at `quiet`, seed 1, with the faults named. None was committed.

| planted | faults | caught by |
|---|---|---|
| deliver a token as soon as it is verified | ambush, twice | `Durable` 7 times ("only 238 tokens so far", after event 244), `Finishes` 7 |
| rejoin on the word of any one voter, with no floor | amnesia, twice | `NeedsQuorum` 189, `Finishes` 25, `Durable` 10, `PromptOutage` 5 |
| resume one token early | kill-gateway | `InOrder` 131 |
| accept the first guess unverified | kill | `Exact` 60 |

A skipped sync was not planted: a killed process keeps its unsynced writes, so these runs could not see it.

## What was changed after seeing results
- Faults first lasted 0.5 to 5 s, so at `peak` a paused anchor always woke before the limit on gaps. Most now
  last 5.5 to 7 s. Runs 1 and 2 used the short ones.
- Run 2 saw one request refused for want of a quorum: clients that ask again as a reply ends are all stuck during
  an outage. From run 4 a tiny request goes out every 200 ms beside the load.
- `Shares` was wrong twice. It first wanted new streams on every anchor, and failed seed 6, where one anchor had
  come back empty and rightly got nearly all of them. It then excused an anchor that ran an even share of the
  older streams, and failed seed 7 for the same reason. The promise is about the anchor that returns. Now the
  one that runs fewest must get half an even share of the new streams, where a single one used to be enough.

## The runs
All at the reference cost, on 24 cores shared with other builds and runs (load average 25 to 120), in the
optimised development profile. All but the last have the closing checks of erasure and abandonment. A seed
was run again only after a change to the system.

| seed | load | faults | commit | tokens compared | longest gap, one anchor | result |
|---|---|---|---|---|---|---|
| 1 | quiet | all 21 | 7097bb9 | 99,956 | 0.74 s | clean |
| 2 | peak | all 21 | 7097bb9 | 945,010 | 9.3 s | **33 `ShortGaps`** |
| 3 | overload | all 21 | f0e7dc0 | 1,327,097 | no limit | **18 `Finishes`**: no token for 90 s |
| 4 | quiet | all 21 | ea4598a | 114,977 | 0.82 s | clean |
| 5 | quiet | 32, of disks and quorums | d142f72 | 159,957 | 0.80 s | clean |
| 6 | peak, nasty fleet | 21, of disks and quorums | d142f72 | 831,552 | over 6 s | **51 `ShortGaps`**, and the wrong `Shares` |
| 2 | peak | all 21 | longer passes while recovering | 1,174,344 | 8.3 s | **5 `ShortGaps`** |
| 3 | overload | all 21 | the same | 1,088,983 | no limit | clean, though one stream waited 52 s |
| 2 | peak | all 21 | moved streams read first | 1,130,759 | 5.9 s | **3 `ShortGaps`** |
| 6 | peak, nasty fleet | as before | the same | 665,534 | 6.1 s | **4 `ShortGaps`** |
| 3 | overload | all 21 | the same | 1,083,156 | no limit | clean; 41 s |
| 2 | peak | all 21 | reading shared evenly | 996,582 | 7.4 s | **16 `ShortGaps`**, all at a SIGTERM 4 s after an outage |
| 6 | peak, nasty fleet | as before | the same | 650,201 | 4.4 s | clean |
| 7 | overload | all 21 | the same | 790,049 | no limit | the second wrong `Shares` |
| 2 | peak | all 21 | earlier reading counted; TLS | 853,912 | 5.2 s | **3 `ShortGaps`** (load average 120) |
| 8 | quiet | all 21 | the same | 113,186 | 1.5 s | **11 `ShortGaps`** (load average 120) |
| 7 | overload | all 21 | the same | 783,135 | no limit | **47 resumes got 429**: `Durable`, `Finishes` |
| 7 | overload | all 21 | a full queue is not 429 | 745,180 | no limit | clean |

No run showed a wrong, lost or repeated token, progress with no quorum, or text left on a disk.

## Still open
The limit of 5 s at `peak` is not met reliably. Losing one of three evenly loaded anchors usually makes a gap of 3 to 4 s.
But here faults come 2 to 4 s after the last recovery, when an anchor may hold over 200 streams, or the survivors
are still reading; running streams are never moved back to an anchor that has returned. Sharing the reading evenly
also leaves the streams less even for a while, and its gain is not clear from so few noisy runs. The gaps at `quiet` in seed 8 may
be the machine's; that has not been shown. Both need runs on idle cores.

## The `Shares` rule, a fourth time
A reader who had not written `d8fb1f5` found that the rule it replaced was wrong, but that the new one was weaker: a single early
answer from a returning anchor excused it. The rule now counts resumes as it did before, and adds an anchor's early answers only
if there are twenty or more of them. Replayed on eight recorded histories, that clears the one false alarm, and judges every other
calm as the old rule did.
