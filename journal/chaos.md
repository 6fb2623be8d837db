# Checking the promises from outside

`docs/promises.md` lists the rules. This is why they have that shape, and what the runs showed.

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
- `Shares` was wrong, and failed run 6. It wanted new streams on every anchor, but there one anchor had come
  back empty, and rightly got nearly all of them. It now excuses an anchor only if resumes show that it runs an
  even share of the older streams, and no longer counts the abandoned probe as a new stream. Run 6's history
  passes it.

## The runs
All at the reference cost, on 24 cores shared with other builds and runs (load average 25 to 60), in the
optimised development profile. Every run has the closing checks of erasure and abandonment.

| seed | load | faults | commit | tokens compared | longest gap, one anchor | result |
|---|---|---|---|---|---|---|
| 1 | quiet | all 21 | 7097bb9 | 99,956 | 0.74 s | clean |
| 2 | peak | all 21 | 7097bb9 | 945,010 | 9.3 s | **33 `ShortGaps`** |
| 3 | overload | all 21 | f0e7dc0 | 1,327,097 | no limit | **18 `Finishes`**: no token for 90 s |
| 4 | quiet | all 21 | ea4598a | 114,977 | 0.82 s | clean |
| 5 | quiet | 32, of disks and quorums | d142f72 | 159,957 | 0.80 s | clean |
| 6 | peak, nasty fleet | 21, of disks and quorums | d142f72 | 831,552 | over 6 s | **51 `ShortGaps`**, and the wrong `Shares` |
