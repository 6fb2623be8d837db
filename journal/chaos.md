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

The last gaps at `peak` and `quiet` were left for idle cores, and are taken up below.

## An independent check
Someone who had written none of the system listed its promises afresh, judged the tests that had been changed
after failing, and ran the release.

### What the checker had missed
- A client that can resume leaves after 3 s of silence, so only stock clients could show a longer gap. Gaps now run on
  across connections. The last history of seed 2 above has 24 gaps over the limit, and not 3.
- A cut between a gateway and one anchor excused every gap and 503, on both gateways. It now excuses nothing.
- The tiny requests counted as modest callers, though they fit where no real request would. They no longer do.
- `Shares` looked only after the last fault, which need not be an anchor's. It now looks between faults too. That
  addition was itself wrong at first: in seeds 1104, 1106 and 1108 it took an anchor that was silently reading its own
  streams for an empty one. A second reader found the first mend (d8fb1f5) too lenient, and 52fd91c replaced it. Every
  one-machine history from the VMs was judged again with that.
- Nothing erased a stream under faults, or searched the logs, and `chaos load` could not speak HTTPS. Now they do, so
  the seeds below carry two more small requests a second than those above.

### Tests that had been changed
| test | judged |
|---|---|
| longer faults in `chaos` | stricter |
| endless fragments (2ab6af5) | stricter: it bounds bytes as well as time, with and without pings |
| promise 4 at the fast cost, split in two | no limit was lost, but only three of the six pairs of load and cost were rehearsed. Now all are, and `peak` must have a window |
| oversized headers | it sent 1 MiB against a limit of 64 KiB; now 96 KiB |
| unfinished handshakes at an anchor | stricter |
| a request that never ends | it had stopped showing that an idler loses its place at once; it does again |
| the model of membership, cut from two restarts to one | weaker. Two are back with one campaign, and the full case was run once ([membership.md](membership.md)) |
| sockets closed in order; the ledger's count of changes; heirs (fd7cad2); a draft's last step (d6822bc); `sdk_responses.py` | as strict |

### On one machine
All 21 faults, the reference cost, a release build. Each figure is the longest gap, in seconds, that no outage or
gateway's fault excuses. Bold ones broke a rule. About 1.1 million tokens were compared in each run at `peak` or overload,
and 170,000 at `quiet`. A seed does not fix which anchor leads, so the same seed meets somewhat different faults each time.

On the crowded machine, without the closing checks, `peak` seed 2 gave **5.03** before 001a0c2 and 4.39 with it; overload
seed 3 with it, and five faults at `quiet` (seed 101) before it, were clean. The rest had an idle VM of 8 cores each.

| load, seed | d9a1c3c | with 1faf3d7 and 5a4293f | 4fa874c | 1be2728 |
|---|---|---|---|---|
| quiet 8 | 0.63 | 0.70 | 0.65 | 0.65 |
| quiet 1101 | 0.80 | 0.78 | | |
| quiet 1107 | 0.60 | 0.69 | | |
| peak 2 | 4.88 | 3.63 | 3.89 | 3.75 |
| peak 1102 | 4.39 | 4.65 | | 4.61 |
| peak 1104, nasty fleet | **5.07**, once | 3.70 | 3.71 | 3.75 |
| peak 1105 | 4.33 | 4.36 | **5.18**, once | |
| peak 1106 | 3.80 | 3.85 | | |
| peak 1108 | **5.31**, 26 times | 3.75 | 4.63 | 4.90 |
| peak 1109 | | 4.56 | | |
| overload 1103 | clean | clean | clean | clean |
| overload 1110 | | clean | | |

Three more runs of d9a1c3c failed because a node's port had been lent to an outgoing connection ([bugs.md](bugs.md)). Seed 8
did not start. In 1103 and 1104 a gateway could not restart, which broke `Recovers` 3 times each and `Available` 3,291 and
1,342 times. Those two, and seeds from 1105 up, ran with that mended (ea97bf2).

### On 8 VMs
Three anchors, two gateways, two halves of `fleet-600.json` and the clients each had 4 cores of their own, with TLS on every
link and 400 clients for eight minutes. The same 26 faults came about 15 s apart each time, and most lasted 7 s. Processors and the
network between VMs vary, so the times are rough. The longest gaps, in seconds:

| | d9a1c3c | with 1faf3d7 and 5a4293f | 1be2728 |
|---|---|---|---|
| an anchor cut off, both ways or one way, leader or follower (8) | 3.6 or less | 3.8 or less | 3.7 or less |
| an anchor loses power (3) | 3.5 | 3.6 | 3.7 |
| an anchor paused (2) | 3.2 | 3.4 | 3.5 |
| a disk held to 20 operations a second, the leader's among them (3) | 0.11 | 0.15 | 0.11 |
| the leader's disk full, so that it exits; or wiped (2) | 3.2 | 3.3 | 3.1 |
| all peers cut off | 0.11 | 0.10 | 0.10 |
| all anchors lose power for 8 s, and for 2 s | 14.7, 8.0 | 15.0, 8.0 | 14.6, 8.6 |
| every anchor alone for 9 s | 12.5 | 9.9 | 10.1 |
| tokens compared | 3,338,344 | 3,381,685 | 3,364,827 |
| violations | 0 | 0 | 0 |

The other four faults cut a gateway from an anchor twice, killed one, and cut the power of the other. Stock clients of
that last one hear nothing until they give up, since it sends no reset; the others resume. The disks and logs were not
searched in these runs. No run, on one machine or on eight, showed a wrong, lost or repeated token, or progress with no quorum.

## Still open
The limit of 5 s at `peak` holds for a loss by itself, but not always for one that comes within seconds of an outage. After
every anchor has restarted, each has about 6 s of its own text to read again, and a dead one's streams wait for part of that.
So it was in seed 1105, where a SIGTERM came 2.8 s after a blackout. That is one run in the 15 at `peak` since 5a4293f, and
nothing since has addressed it. A lone loss left 1.2 s to spare on 8 VMs; with faults 2 to 4 s apart, passing runs came as near as 4.9 s.
