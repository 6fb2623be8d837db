# Timeouts that follow delays

An independent check found that stalls of under half a second grew into pauses of nearly 4 s, and that a cluster on an overbooked host refused requests.
Each figure below is from one run on real processes, on a machine with a load average of 40 to 130 on 32 cores. "Before" is a release build of d5a60263, and "after" is the slower test build.

## What went wrong
- A leader whose last acknowledgement was 300 ms old fell silent for 600 ms, so that its followers could elect another. Every stall of that length therefore forced an election, even if all anchors had stalled together.
- A node that woke found its timers expired, and gave up links whose data lay unread in their sockets.
- openraft refuses every proposal while the leader's last acknowledgement is older than its lease. On a starved host that was nearly always, so passes ran and nothing was committed.

## The design
`link::Delays` leaves a node's own stalls out of its timeouts, and adds the longest delay of the last 30 s, up to 250 ms. Elections, leases, evictions, hedging, handshakes and links all use it.

The first version kept openraft's lease of 300 ms. It had no elections, yet a starved cluster still paused for 10 to 30 s. The first guess, that single threads waited seconds for a core, was wrong: none waited over 0.6 s.
The count of syncs then showed the third cause. So openraft's lease is now 3 s, and `elections.rs` keeps the real one. That alone took one run's longest pause from 29.9 s to 3.4 s, and its refusals from 99 to none.

These options were only reasoned about.

| option | why not |
|---|---|
| longer fixed timeouts | every silent failure would cost more, and no fixed length suits a starved host |
| an allowance with no limit | after any bad spell, an anchor that lost power would pause replies for over the promised second |
| an allowance for each link | a new leader would know nothing of the delays on links that it had hardly used |

The failure detector keeps its own longer lease for an anchor that is costly to replace. That one is measured on the ledger's clock, and includes the disks.

## Stalls
400 clients and 600 peers ran for 20 s of each kind. A stall took 0.2 to 0.49 s, and the next came 0.05 to 1 s later. Nothing was refused, before or after.

| what stalls | longest pause before, s | after, s | new terms before | after |
|---|---|---|---|---|
| all anchors together | 1.09 | 0.84 | 18 | 0 |
| anchors and gateways together | 1.34 | 0.60 | 19 | 0 |
| each anchor by itself | 2.66 | 1.07 | 16 | 0 |
| the same, at most 0.4 s apart | 2.96 | 1.55 | 18 | 0 |
| each disk | 1.88 | 0.66 | 0 | 0 |
| each anchor and each disk | 3.07 | 1.90 | 15 | 0 |

A crash of the leader just afterwards paused replies for 0.5 s in both. The price is paid when an anchor goes silent soon after stalls: under a quiet load, five such faults cost 0.59 to 0.85 s, against the limit of 1 s.

## An overbooked host
Three anchors and three gateways shared three cores with busy loops. The kernel gave each loop as much time as each whole node.

| clients | loops | longest pause before, s | after, s | probes refused before | after |
|---|---|---|---|---|---|
| 5 | 30 | 3.19 | 0.96 | 0 | 0 |
| 5 | 60 | 4.1 | 4.81 | 8 | 0 |
| 400 | 12 | 0.59 | 1.01 | 0 | 0 |
| 400 | 45 | 25.55 | 3.78 | 102 | 0 |

So the limit of 2.5 s is missed with 45 or 60 loops. An anchor then has about a twentieth of a core, its threads wait for up to 0.6 s at a time, and a token needs many such turns.
A gateway needs so little time that it hardly stalls there. It still gives up links to anchors that are only starved, which adds to their work.

## Long round trips
In simulated time, round trips of 20 to 80 ms caused no election or eviction. A leader's crash costs about ten round trips, which is 0.85 s at 80 ms. Voters now dial each other ahead of an election, since dialling costs three.

The new seeds at first held a first token to the usual 1 s as well, and 3 of 120 failed with 1.02 to 1.19 s: a request that meets the crash needs its own five round trips too.
Counting a refused connection as proof of a crash for longer did not help. The checker now leaves those five out of the wait for a first token, and holds every later gap to 1 s.

## A race that the new timing exposed
An anchor could serve a moment before its disk recorded that it had caught up. After a power cut in that moment, `--trust-disk` did not let it resume. It now syncs first.

## An election that a waking leader spoils
Simulation seed 8000038 paused replies for 2.9 s, against the limit of 2.5 s. The leader's first stall lasted 340 ms, so a follower won a pre-vote. The leader woke while that candidate was saving its ballot.
It sent the third voter more entries, and was then deposed by the candidate's term. The candidate's log was now behind both of the others', so it could not win.
Yet each of them, on learning its term, gave it 400 to 550 ms to do so. Their own stalls did not count towards that wait, and there was no leader for 1.9 s.

The new path of first tokens was suspected, but a scenario with no ledger shows the same wait. So was the rule for unread links, which can only shorten a timeout.

| rule | the seed serves again at, s | its new terms and evictions |
|---|---|---|
| wait for every candidate | 3.54 | 2 |
| time the wait from the request for a vote, and add no allowance (c912e49d) | 3.05 | 4 |
| wait for no candidate whose log is behind one's own (chosen) | 2.39 | 2 |

The second rule gave up on a sound candidate that had only stalled, and that anchor was then evicted. The third changes nothing until a voter is asked by a candidate that is behind.
Among five voters such a candidate may still win, and the rule could then cost a second election. That case was only reasoned about.

These figures are in simulated time. The seeds are 8000000 to 8000179.

| | before | after |
|---|---|---|
| seeds that fail, of the 122 with stalls | 1 | 0 |
| their longest gaps: median, 90th percentile and worst, ms | 928, 1350, 2908 | 928, 1350, 1868 |
| the same after a kill, in 68 seeds | 498, 870, 956 | 498, 870, 956 |
| from the leader's waking to a commit, in 20 runs that force the race, ms | 143 to 657, and over 500 in 12 | 143 to 174 |

The race is rare. No other seed's longest gap changed, even among 13 more that were picked for a first stall of about that length. So the evidence is mostly that of the forced runs.
