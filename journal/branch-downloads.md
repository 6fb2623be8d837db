# Drafters for wiped terminals behind thin links

## The problem
Every terminal fetched its own copy of every model, smallest first, from any anchor. With 20 real peers of that design behind a link of 100 Mbit/s, the link ran at 98 Mbit/s, and a patron's packet queued for 12 ms at the median and 38 ms at p99.
Their copies of one drafter of 593 MB would have taken about 17 minutes. The target was 6,000 drafting terminals of a state's 24,000 within ten minutes, with half of each link left free.

At half of such a link, one copy takes 95 s, and 300 branches' copies take 30 anchors four minutes. So the target needs both of two things: a file must cross a link once, and three branches in four must fetch nothing.

## Who directs a branch
| option | why not, or why |
|---|---|
| Terminals find one another by multicast, and elect a downloader | Many networks block it, it needs a port on terminals that share only a folder, and no terminal knows what the anchors need |
| Keep each branch's turn in the ledger | It needs a new command, and a branch's terminals reach several cells |
| Use a lock in the shared folder | That serves only branches which have a folder |
| **Rendezvous hashing gives each branch one anchor** | Its state is only in memory, and is rebuilt from the terminals' reports within seconds. If two anchors disagree, that costs a second copy |

A join token alone does not name a branch, since `init` makes one token for all. The address alone does not either, behind a central proxy. So both count.

## Which files, and on how many terminals
The anchor could predict from a file's size whether it would keep up, but it knows neither the terminals' speed nor the day's load at opening time. So eight peers try each file, and it spreads only by the jobs that it gets.
The simulation showed that this was not enough. A turn had counted only for the terminals that had asked so far, so at Tallwater up to thirteen branches each fetched a large file that no job used. A branch that shares now counts as at least eight terminals, and three branches fetch it.

## A folder, or neighbours
Both were built on one format. A piece is encrypted under a key that is derived from its own digest, so the list of digests that checks a file is also what opens it. No key is stored in the ledger, and all cells agree on it.
Someone who was once given that list could open those pieces later, but could then have downloaded the file too. An HTTP cache was not built. It would need a port for plain HTTP on the anchors, and its fetches could not be paced by the terminal's answers.

A terminal makes its own grants, and only its anchor hands them out. It makes none once that anchor has hung up or been silent for three seconds, so a revocation needs no message of its own.

## The measured run
[The manual](../docs/downloads.md#measurements) has the method. The machine's load average was over 50 on 32 cores, so no time here is exact. The folder was in memory, with no network in between.

| seconds | a shared folder | neighbours |
|---|---|---|
| the least that the whole link allows | 47.4 | 47.4 |
| the least that half of it allows | 94.9 | 94.9 |
| half had finished | 105.5 | 109.1 |
| 90% had finished | 105.6 | 109.1 |
| the last had finished | 105.6 | 109.2 |
| the last had loaded it and joined | 109.1 | 112.6 |
| of the time to 90%: receiving | 6.9 | 68.2 |
| of the time to 90%: hashing and decrypting | 0.5 | 0.5 |
| of the time to 90%: disk | 0.5 | 0.5 |
| of the time to 90%: waiting | 97.4 | 39.6 |

The times are from the start of the peers until the file was whole. Each peer measures its own split, and the table has the mean of the first 18 to finish, with the downloader among them. Receiving runs from asking any source for a piece until it has come.

The gap to 95 s is the packets' headers, which add 5%, and the margin that the pacer keeps under half. The waiting is for the downloader's next piece. Neighbours spend longer receiving because most ask the same neighbour for each piece at once.

**The last were last by 0.1 s with a folder, and by 0.9 s with neighbours.** With a folder, a terminal looks for its next piece four times a second, so the order is that of their timers. With neighbours, the last pieces must first be reported to the anchor, and then 18 terminals take them over a few ports. No terminal was slow for a reason of its own.

The first two of these runs, and the manual's run with no sharing, came before the last change to the test for a shaper.

| further run | result |
|---|---|
| Ten terminals serve one another. The branch's anchor is killed after 25 s, the downloader after 50 s, and the next downloader is frozen from 75 s to 105 s | The nine survivors had the file at 124 s, and 1.07 copies crossed the link |
| Each terminal's port has only 100 Mbit/s | The first had the file at 140 s, half at 215 s and the last at 235 s. Most of them copy from the same neighbour at once. Limiting each to two would help, but a liar could then hold both places |
| Four terminals behind a shaper with a burst of 256 kB, twice | Both runs took 110 s, at 44 Mbit/s in the median second and up to 81 in the busiest. The queue was 0.1 ms at p99, and 19 ms at most |

## Pacing
The earlier rule sent 64 KiB, waited for its answer and rested. That took a quarter of a link for one download, and all of it for twenty. LEDBAT alone would fill an idle link, and a rate from the operator would be wrong for most branches.
So a chunk leaves every 10 ms, and is sized to occupy or queue for the link for 4.6 ms. These figures are from the model in `pacer/tests.rs`, whose link has 100 Mbit/s. The pacer was tuned on it, and the tests' bounds were set afterwards.

| link | share that the download takes | queue at p99, ms |
|---|---|---|
| plain, with a round trip of 1 to 80 ms | 45% | 4.6 |
| a shaper with a burst of 32 kB | 28% | 2.6 |
| a shaper with a burst of 125 kB or 1 MB | 45% | 1.3 |
| patrons take 50% | 44% | 7.5 |
| patrons take 80% | 9% | 5.7 |
| the terminal's answers are late by 3 ms on average | 38% | 4.5 |
| they are late by 10 ms | 5% | 1.7 |

Shrinking the chunks after three late answers, and not eight, halved the queue beside heavy traffic. But it stalled a terminal that has 10 ms of jitter, at 1% of the link.

## Wrong guesses
- **That the downloader could serve all of its neighbours.** The download then ran at 8 Mbit/s, and I blamed the busy machine. In fact its answers to the anchor were queueing behind 19 pieces on its own port. With one neighbour it ran at 48.
- **That nearly all chunks would be prompt behind a shaper.** On the busy machine too few were, so the shaper went unnoticed, and one run took 72% of the link at the median. Three prompt chunks of 24 now suffice.
