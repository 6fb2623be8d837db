# Checking the promises from outside

[checks.md](../docs/checks.md) lists the rules that the fault tests apply. This entry explains why the rules are as they
are, and records what the runs showed.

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

## Two more independent checks
Each was by someone who had written none of the system. Besides `chaos`, they scripted faults that it lacks, pressed with `chaos load`
and judged with `chaos check`. Those runs had a second client, with rules of its own for responses, completions, quotas and erasure, and a second
search of disks and logs. Neither the scripts nor that client are in the repository. Runs are at `peak` on an idle VM of 8 cores unless they
say otherwise. Figures are the longest gap, in seconds, that no outage or gateway's fault excuses; bold runs broke a rule.
**None of the 45 runs showed a wrong, lost or repeated token.**

### The first, while the code still changed
Runs at `peak` or overload compared 1.0 to 1.7 million tokens, and twice that on 8 VMs.

| commit | seeds |
|---|---|
| `739af3c` | all faults: 3001 3.99, quiet 3002 0.66, overload 3003. SIGTERMs together, 3004: 5.15, in an outage's own pause. Rolling restarts 3005 2.89; long pauses 3006 3.19; 8 VMs 3010 3.45 |
| `4991063` | **stop two, kill the third, 3020: 5.89, 75 times**. Blackouts 3022 4.07, 3023 4.51; quiet 3021 under 0.3, 3024 0.78; nasty fleet 3025 3.63 |
| `5ab84e0` | **roll two, kill the third, 3030: 5.03, 17 times**. Overload 3031; a hung model 3032 |
| `16047db` | **3020 5.58, 7 times; 3030 5.57, 32 times**. 3004 2.32; 3005 3.28; all faults 3040 4.73, quiet 3041 0.64. **8 VMs 3010: 3.52, and 7 `Finishes`** |

[failover.md](failover.md#no-orderly-stop-may-heap-streams-on-one-anchor) tells how 3020 and 3030 were mended. The 7 streams broke 2 to 3 ms
before the recorded time of their gateway's kill, which was rounded to 0.1 s. This check also found that a request which races its own twin can get 429
at a quota of one; api.md now says so.

### The second, at `131e03f`
Each run was made once.

| faults | seed | million tokens | longest gap |
|---|---|---|---|
| all 21 | 1105; **4101** | 1.17; 1.18 | 4.62; **3.87, misjudged as 13.34** |
| all 21: nasty fleet; quiet; overload | 4103; 4104; 4102 | 1.11; 0.17; 1.31 | 4.04; 0.65; 9.09 (no limit) |
| stop two, kill the third | 3020; 4107 | 1.57; 1.60 | 4.29; 4.46 |
| roll two, kill the third | 3030; 4106; 4109 | 1.50 each | 4.18; 4.29; 4.09 |
| SIGTERMs together, or with no quorum | 3004 | 1.41 | 0.77 |
| rolling restarts, some cut short: peak; quiet; overload | 3005; 4108; **4110** | 1.58; 0.22; 1.83 | 3.15; 0.33; 8.53 (no limit), **4 `Available`** |
| one anchor paused for 75 s, then all for 70 s | **4111** | 1.11 | 2.76, **and an anchor exited** |
| crashes in turn, 0, 1, 2 and 3 s after all serve | **4113**; 4114; 4115; 4116 | 1.16; 1.29; 1.36; 1.43 | **6.07, 164 times**; 4.85; 4.24; 4.00 |
| 2,400 more peers at once, another fingerprint, and anchors added, drained and removed | 4105 | 1.91 | 0.44; 3.38 at a kill |
| 8 VMs: 23 faults, with partitions, power cuts, and slow, full and wiped disks | 3010 | 2.76 | 3.43 |
| 8 VMs: power cuts and a partition, during and after hand-overs | 4112 | 1.50 | 3.26 |

What failed, as it stood at that commit:
- **4113.** Each anchor was down for 6 s, and the next was killed as soon as it served again. All seven rounds passed 5 s.
- **4111.** On waking, one anchor exited with `a write took over 60s`, since that limit counts time in which the process was stopped. The other two served on.
- **4101** is the checker's error. A racing client had two connections, and its resume of one was joined to the last token of the other.
  That chat's true gap was 3.49 s. The error could also hide a gap, so the racers of every run but 4113 to 4116 were measured again. None broke its limit.
- **4110.** Four long replies that were not streamed outlasted the client's patience of 90 s. Streamed ones took up to 133 s in the same run, and
  finished. No speed is promised under overload, but that those four would have ended was not shown.

A leader also logged `cannot reach` ten times a second while an anchor was down. An outage's own pause reached 11.7 s, of which the outage
was 3.2, when an anchor was killed 3 s after it.

| a test that had been changed | judged |
|---|---|
| the gateway's kill, dated 100 ms earlier after those 7 `Finishes` | justified, since clocks differed by 40 ms, but more lenient. The killer now asks the clients' machine for the time just before it kills, with no allowance; 3010 above passed so |
| a hung model, with a longer retention | as strict. Replies were erased before the test read them; with the watchdog put off, it fails |
| anchors that stop together | stricter: the old case, and two of three, and that no stream moves |
| two expected values in `liveness.rs`, corrected after their first run | right. The pause is one lease, and the stream that the fullest anchor loses is moved by evening out. Both fail when what they test is taken out |
| the rest since `239b587` | additions, or the same assertions on new types. The checker did not change |

## The last check, at `67546d0`
It was made by someone else again, with the same scripts. Each run was made once. **None of the 13 showed a wrong, lost or repeated token**,
progress with no quorum, or text in a log or left on a disk.

| faults | seed | million tokens | longest gap |
|---|---|---|---|
| all 21 | 1105; 4101; 5101 | 1.18; 1.18; 1.13 | 4.49; 3.92; 3.51 |
| all 21: quiet; overload | 5102; 5103 | 0.16; 1.44 | 0.67; 9.74 (no limit) |
| stop two, or roll two, and kill the third | 3020; 3030 | 1.59; 1.49 | 4.66; 4.25 |
| one anchor paused for 75 s, then all for 70 s | 4111 | 1.20 | 3.05 |
| crashes in turn, 0, 1 and 2 s after all serve | **4113**; 4114; 4115 | 1.17; 1.30; 1.36 | **6.00, 130 times**; 4.91; 4.51 |
| rolling restarts at overload, with one more client | **4110** | 1.80 | 8.73 (no limit), **3 `Available`** |
| 8 VMs: 23 faults | 3010 | 2.75 | 3.69 |

- **4113** still fails, in all seven rounds.
- **4110** fails as before: three replies that were not streamed outlasted the 90 s. The added client asked for such a reply every 2 s, half of them
  with the bodies that had timed out before, and waited with no limit. Two got 429. The other 111 all finished and equalled `generate`; 17 took over 90 s, and the longest 108.
- **4111** needs a write in flight, so one was forced: the file system was frozen just before a pause of 70 s. At `131e03f` all three anchors exited
  on waking, and now none does. A unit test now covers it too. Frozen with no pause, they stop serving after 60 s as they should, but
  exit and say why only once the write returns.

| a change | judged |
|---|---|
| a racer's connections measured apart (`78f6095`) | right for the old 4101, which now passes, and the old 4113 keeps its 164 violations. But laxer in one case, found with a history made by hand: if the leading connection was cut and the other fell silent, the wait for the resume went unmeasured |
| that case mended (`9080f78`) | as strict as both before it. Each of the two new tests fails on the code before it. Judged again with it, those two histories and the 13 above keep their verdicts |
| the gateway's kill, timed by the clients' clock | stricter: here the excuse began 0.5 s later than the planned time would have had it |
| the watchdog's use of `within_uptime` | the same logic, with the same tests |

## An independent check of 0.2, at e75cc28
Its recorder and checker shared no code with the lab. Ten clusters on 43 VMs, with 280 to 400 clients each, had 78 episodes of faults, partitions and
power loss among them. In 57,663 streams, 20.8 million tokens and 67,112 resumes, nothing was wrong, lost or repeated, and no erased stream came back.

| fault | longest gap, s |
|---|---|
| a kill; SIGTERM, drain or a rolling restart | 0.61; 0.21 |
| power loss on one anchor; a partition | 0.92; 1.02 |
| a half-broken anchor | 1.59 |
| a wiped, old, corrupt or full disk | 0.42 |
| one dead, and the others restarted | 1.67 after the restart |
| power loss on all three; with only two returning | 5.15 after the restart; 7.16 after `anchors recover` |
| three crashes in turn | 4.99, **5.32**, 4.26, **5.03** |

One SIGTERM took 5.03 s to finish. Earlier it had found that gateways believed [retired machines restored from copies](founding.md#retired-machines-that-are-restored-from-copies).
It did not cover promise 4, overload, mixed versions, hung disks or the Responses API.

The scripts were later rewritten to be read, and their first form is at 9f69e83. With the operating system replaced by a recorder, both
forms gave the same 2,813 actions and marks at the same times, over all 43 machines and three choices of leader. They drew the same 20,000 requests
from one seed. Their checkers printed the same report on a real run of four scenarios, and the same 72 failures once that record had been
damaged on purpose.

### Repeated at 46d4e22
The same [scripts](../scripts/independent-check/README.md) ran once more on 43 VMs, after the last change of behaviour. In 57,357 streams,
20.7 million tokens and 78 episodes, nothing was wrong, lost or repeated. **Three crashes in turn still break the limit of 5 s**, and by more:
one gap of 5.05 s in one episode, and 59 gaps of up to 6.16 s in another. That is not fixed.

| fault | longest gap, s |
|---|---|
| a kill; SIGTERM or drain; a rolling restart | 0.52; 0.20; 0.39 |
| power loss on one anchor; a partition | 1.05; 0.98 |
| a port or large packets dropped; 40% of packets lost | 1.47; 4.30 |
| a bad or full disk | 0.41 |
| one dead, and the others restarted | 2.49 after the restart |
| power loss on all three; with only two returning | 4.42; 7.68, beyond the outage |

Two scenarios had also failed at e75cc28, and their timing was changed before this run. A second reader judged each change.

- `retire` had gaps of 4.13 s and an anchor that did not serve. Its `anchors remove` had reached the restored founders just before they
  were killed, and succeeded against them. It now comes 1 s later, which was judged as strict. The hazard is real, and remains: see
  [anchors.md](../docs/anchors.md).
- `split` asked for three serving anchors 1 s after a partition healed, and saw two. For this run it asked after 6 s. The promise is 60 s, but the
  change was judged **looser**: the question came after new load had stopped. So the change is undone, and the check stands as failed at e75cc28.

### Both failures, mended
[Three crashes in turn](crashes-in-turn.md) now pause streams for 2.1 s at most.

An anchor was slow to return from a partition because TCP waits a second before it repeats a lost request to connect, and each link that it needs
waited out its own second. A link now asks afresh every 100 ms. In seven cuts made with nftables under the same load, three anchors served 0.69 to 0.95 s after the
heal before that change, and 0.09 to 0.36 s after it. (The first series ran on one VM, and the second on four.) `split` was then run once at `067fc37` in its first
form, with real partitions between four VMs. It passed: the question came 1.0 s after the last heal, and three anchors had been serving for 0.8 s.

## The independent check of release 0.2
Someone who had written none of the system listed what the documents promise, and found that the scripts left out several things.
They now also cover tools, reasoning, unstreamed replies, Completions, Responses, who drafted a private chat's tokens, an upgrade
between two builds, a hostile caller and a real model. The earlier clients, faults and limits are unchanged, except that a 429 after the plain
loss of one anchor now fails the check.

### On 55 VMs
Thirteen clusters ran at once, with 108 episodes of faults in each round. The anchors had three cores each, and four for the real model.

| | at 3a73f39 | repeated at 702bd48, after the last change of behaviour |
|---|---|---|
| streams; tokens; resumes | 72,423; 26.1 million; 87,315 | 72,362; 26.1 million; 87,444 |
| more replies, through the rest of the API | 12,668 | 12,660 |
| wrong, lost or repeated tokens | none | none |
| private chats' tokens drafted by their anchor; by a peer | 55%; none | 60%; none |
| the two builds of the upgrade | 9d9fe55 and aae71af | 04fc73f and 702bd48 |

| longest gap, s | limit | 3a73f39 | 702bd48 |
|---|---|---|---|
| a kill, also among two releases or hostile peers and callers | 1 | 0.72 | 0.73 |
| SIGTERM, a drain, or an anchor's upgrade | 1 | 0.42 | 0.33 |
| the 135M model, at any of those faults | 1 | 0.34 | 0.43 |
| a partition of one anchor | 3 | 1.17 | 1.10 |
| power loss on one anchor | 3 | 1.01 | 0.88 |
| three crashes in turn | 5 | 1.81 | 1.33 |
| a half-broken anchor | 5 | 2.45 | 2.73 |
| one dead, and the others restarted | 5 | 2.66 | 2.34 |
| power loss on all three, from their restart | 8.5 | 5.48 | 5.31 |
| the same with only two returning, from `anchors recover` | 8.5 | 7.58 | 7.69 |

The second round passed. The first reported one failure, which was the timetable's: its partitions ran 3 s late, so `/health` was asked 2 s
before the last one healed. The second round asked 1 s after the heal itself, still under load. In each round two requests got 429, during
three crashes in turn or after SIGTERM to all three. No rule forbids that.

Between the rounds, the timetable's outside faults were moved 5 s earlier, with the same lengths and spacing (6978693). The last heal had been due at 209 s,
after the question to `/health` at 205 s. A later reader of the scripts found no existing limit, seed or number of clients loosened, but found no code that
times the question from the heal itself, so a late partition would fail the check again. The clients that were added for the rest of the API have no
limit on pauses, and accept any 503 or 429 when they ask.

On idle VMs of 8 cores, `chaos --load peak` passed all 30 faults at 3a73f39 (seed 6101) and at 702bd48 (seeds 6201, among two builds, and 6202).
The quiet and overload loads were not run. None of these runs measures promise 4's 1.2 times, which is the benchmark's job.

### The simulation fails
At 702bd48, seeds 0 to 2,999 and 6,000 to 9,999 were run, and **two failed**. The first was a bug, and is fixed. For the second, the test was replaced.

- Seed 1748 broke `Recovers`: it "waited in vain for every node to serve".
- Seed 8682 broke `Shares`: the anchor with fewest streams got none of 20 new ones.

**Neither replayed alone**, because seeds in one process shared the cache of grammar verdicts, and since b41c27a the order of events depended on it.
The test of exact replay caught that too, and c329fd6 cures it. So these two runs exist only at 702bd48. On later commits the same seeds, and seed 8565 below, meet other faults.

Seed 1748 does fail again there if seeds 1738 to 1748 run in one process, one after another. The fault was the system's. Anchor 0 was being removed, and was sent
its own demotion before that was committed. Anchor 2 was cut off and never heard of it. Anchor 1 then lost its disk, and no one could be
elected. No token was wrong. [The cause was a race, which is now fixed](dead-voters.md#a-race-that-let-the-second-fault-back-in).

Seed 8682 fails again after seeds 8660 to 8681. There the test was wrong. The anchor that it called the emptiest ran three of the seven clients' streams, one of them private.
`Shares` counts an anchor's streams by their resumes, saw none, and so required a new stream on each of the five anchors. But placement gives a quiet cluster's streams to the
anchors that have good peers and keeps open streams off an anchor with private ones, [on purpose](placing-by-tpot.md), and this run had three honest peers.
Forcing streams onto the other anchors would only have slowed them.

The rule is unchanged, and the simulation now asks its question where the answer is certain. After the last client is done, it switches the peers off and sends 20 short
requests, five at a time. Every anchor must get one. That applies the rule in every seed, where it used to apply only if 20 requests happened to follow
the last fault: in one of seeds 8652 to 8682. An independent reader agreed that the old test was wrong, and found the new one looser in two respects: it
looks only with no peers, and only once the cluster is idle. So the simulation would miss an anchor that is starved for some seconds after it returns. `draftmesh chaos` still
applies the rule under load and with peers, and a test of the planner checks that a busy cluster gives streams at once to an anchor that returns with no peers.
The planted bug `shun-restarted-anchor`, applied by hand, broke the rule in 5 of 12 seeds.

### The rest
These ran before the last changes, on the behaviour of 3a73f39.

| what | result |
|---|---|
| 62 minutes at `peak`, on one VM | The largest anchor held 261 MiB at minute 18, 272 at 30, 287 at 48 and 288 at the end. Its tokens were not compared: the checker ran out of 23 GB of memory on the 4.4 GB history |
| `scripts/plant-bugs` | All 22 were caught within 32 seeds. Three edits no longer found their code, and were mended |
| `scripts/check-clients`, from cold | It passed, in 5 minutes |
| the fuzzers `http`, `from_peer` and `to_peer` | 3 minutes each, with 33,000, 201,000 and 256,000 inputs. They found nothing |
| the fuzzer `schema` | It stopped at an input that took over 10 s on an overloaded machine. That input replays in 0.8 s. It then ran for 5 minutes and 6,600 inputs, that one among them, and found nothing |

### Tests that had been replaced
Several of these have since been [put back](loosened-limits.md).

| test | verdict |
|---|---|
| the rewritten `scripts/independent-check` | As strict. The old and new checkers were read side by side, and have the same rules and limits |
| `scripts/kernel-faults`, which now drops packets only on the anchors' port | As strict. No peer joins in that script, so no other port carried traffic |
| `bench failover --fault drain` | As strict. It gives the same command to all anchors' addresses, and measures the same gaps |
| three limits of `chaos check` for a real model | Two are right: no document promises that a CPU prefills a long prompt in a second, or admits a caller whose own prompts fill the queue. **The third was looser**: it allowed a gap of 2 s at any fault, even the loss of peers. Now only the loss of an anchor does. That is still more than the 1 s that the stand-in must keep |
| `noise.rs` and `dear_tokens.rs`, with trees for chains | The same limits and seeds. One assertion is slightly easier, since it counts a tree's tokens where it counted a chain's depth. The test of llama.cpp's slots went with that backend |
| the simulation, in which four anchors in seven now draft for themselves | Stricter. No rule changed, and anchors of both kinds mix |
| the two tests of two voters that differ | Stricter for the cure: either voter may be the corrupt one, in a cluster of two or three. They no longer count exactly one restart. When the leader's disk is corrupt too, they accept two voters that differ, where the old rule would have spread the damage |
| `storage.rs`, for the test of one global limit | Stricter. It bounds the encoded state itself, and shows that one key cannot push out another's streams |
| `structured.rs`, which lost its costly schemas | As strict for what is now promised. `costly_schemas` refuses larger forms of most of them, and checks the cut on a new owner. Smaller forms are now served on purpose |
| `sdk.rs`, with the anchors' own drafts turned off | As strict as before they existed. The independent check reads responses across kills with them on |
| the long-prompt attacker, which now resends a refused prompt (32c1b20) | As strict. It sends as often, and a refused prompt is never prefilled, so each admitted one is still new to the cache |
| the test of privacy, which now kills whichever anchor is busy (39ebe81) | Stricter. The assertions are the same, and a second kill is sure to move chats that are not open |
| a real model's unstreamed reply, given 450 s after it had failed at 90 (9a18741) | **Looser**, and undone. Watching such a reply through a second connection (7cac0a8) was tried next. A second reader found that looser too, since it has no limit while tokens flow. The limit went back to 90 s. [A third replacement](experts.md#the-dense-8b-under-chaos-check), which is bounded and leaves 45 s for faults, was later judged as strict |
| the change of model, which waited on a misspelt metric (df73118) | Stricter. It now really waits |
| placement around an anchor with no peers, in the ledger's `drafts.rs` (702bd48) | **Looser.** That anchor had to run 70 to 119 streams, and now only six fewer than the others. The old bound no longer holds, since placement changed. It bears on speed and on no promise, and was left |
| two expectations in the drain tests (8182924) | Right. A stream now moves only after a pass, in batches half as large, and the counts are still exact |
| admission counts that fell by one (1a0a3d3) | Right. Room is now kept for fragmentation, and a stronger test of that came with them |
| the flood of unwanted drafts, restated in bytes (6478518) | **Looser**: 116 kB, where twelve messages were about 42 kB. It is what SECURITY.md allows a peer (20 s worth at once, then 4 kB a second), and the old bound was below that. It stays |

**A replacement for the limit of 90 s on an unstreamed reply was tried, and removed.** Under overload no speed is promised, and a streamed reply is allowed 90 s
for each token, so the limit fails sound replies. In e1a3a28 a second connection streamed the same request, and the client waited beyond 90 s only while that got
tokens. With the anchors frozen for 100 s, all 26 such requests still timed out at 90 s. With shorter freezes, six that took 107 to 117 s finished.
But it put no limit on a slow reply, so it was not as strict. The 90 s are back, and seed 4110's failure of them under overload stood until
[admission was changed](least-speed.md).

## The last check of release 0.2
Someone who had written none of the system ran the scripts on 8790353, and then parts of them on each of three commits that mended other
things. The last of those is bcfd828, and [one fix](#what-else-was-run) came after it. **No token was wrong, lost or repeated in any run.** Nothing was served without
a quorum, no erased stream came back, and no peer drafted for a private chat. **Limits on time were broken in five runs**, which are
[told below](#what-failed).

### What was made stricter
- The clients for tools, Completions and Responses now have the others' limits on pauses, refusals and cut connections. Two waits are still held
  only to 90 s: that for a reply which is not streamed, and that for a response's tool call, which is sent whole.
- In `split` the anchors' machines see for themselves when a cut ends, and the question to `/health` is timed from that. It is asked after all seven
  cuts, and the load runs 10 s longer.
- Every scenario has 12 more clients, or 2 with a real model, whose requests have a schema that no anchor has seen, the costliest sampling, or both.
- `replace` kills the sandbox's processes, and replaces anchors while something else is wrong. `costly` runs a real model beside a hostile caller.
  `restarts.sh` cuts rolling restarts short under overload, as the lost script of seed 4110 did, though not at the same moments.

### The runs
The stand-in had 304 or 424 clients and about 600 peers. On VMs, each anchor had three cores, and the gateways, peers and clients had five. The
other runs had network namespaces on 14 cores of a busy machine, with their disks in memory, and anchors that slept through their passes.
Each figure is the longest gap in seconds, beside its limit. Gaps in an outage count from its end. A blank means that it was not run.

| scenario | where | limits | 8790353 | 240f09c | cadeba1 | bcfd828 |
|---|---|---|---|---|---|---|
| `kills` | one machine | 1 | 0.63 | **3.91** | 0.57 | 0.60 |
| `hostile` | one machine | 1 | 0.66 | **3.60** | 0.59 | 0.73 |
| `upgrade`, from 6b1f793 and back | one machine | 1 | 0.62 | **3.68** | | 0.64 |
| `replace` | one machine | 1; 5 | 0.57; 1.39 | | | 0.59; 1.04 |
| `turns` | one machine | 3; 5 | 0.68; 1.21 | | | |
| `dead` | one machine | 1; 3; 5 | 0.76; 0.47; 2.50 | | | |
| `retire` | one machine | 1; 3; 8.5 | 0.68; 0.79; 0.26 | | | |
| `odder` | one machine | 5; 8.5 | 0.84; 4.47 | | | |
| `real`, with a 135M model | one machine | 1 | 0.55 | | | |
| `costly`, with the same | one machine | 1 | 0.43 | 0.46 | | |
| `odd` | VMs; then one machine, with no wrong clock | 3; 5 | 0.83; 1.06 | 1.16; 1.02 | | |
| `disks` | VMs | 1; 5; 8.5 | 0.48; 0.32; 1.45 | | | |
| `half` | VMs | 5 | 4.18 | 2.57 | | |
| `split` | VMs | 3; 8.5 | 1.09; 1.65 | 0.95; 1.04 | | |
| `power` | VMs | 3; 8.5 | 0.97; 7.87 | 1.02; **8.77** | | |
| `restarts.sh`, seed 4110: the longest unstreamed reply | one machine | 90 | 79 | **over 90** | | 78 |
| streams in the scenarios | | | 82,855 | 43,093 | 12,901 | 27,491 |
| their tokens, in millions | | | 29.0 | 15.1 | 4.5 | 9.6 |

At 8790353 there were 123 episodes of faults, 97,907 resumes, and 13,344 more replies through the rest of the API. Of the streams, 9,518 had a
schema and 3,255 had costly sampling. Three anchors served at most 0.60 s after any of the 14 cuts had healed.

- **A dense 8B model** passed `chaos check` at 8790353, on four VMs of 8 cores, with the load, seed and faults of the runs that had failed. Two kills and a
  freeze paused replies for 0.94, 0.99 and 1.24 s. All 33,845 tokens were right, and none of the five unstreamed replies took 90 s. But the model took 62 ms
  a token, where it had taken 104 in the first runs that failed. And too few requests followed the last fault for `Shares` to apply.
- **`scripts/attacks`** passed all 39 of its cases at 240f09c, in virtual time. The nearest to promise 4's 1.2 times was 1.19, at p99 with very short replies.

### What failed
- **`power` at 240f09c.** All three anchors lost power, and two returned. Seven replies then paused for more than 8.5 s after `anchors recover` was given,
  and the longest for 8.77 s. The command itself took 0.94 s, and two anchors then had to prefill every stream's text again. Five earlier runs gave
  7.16 to 7.87 s, so the margin was always small. It is not fixed, and was not run again.
- **`kills`, `upgrade` and `hostile` at 240f09c** had 5,755 gaps over 1 s, some with no fault at all. They ran together, beside a real model's
  oracles and `scripts/attacks`, which was too much for 14 cores. The recorders themselves stalled for up to 2.1 s, and for about half of the run.
  Every long gap overlapped such a stall, so these times say nothing about the system. On later commits they ran two at a time.
- **`restarts.sh` at 240f09c** broke `Available` seven times, because unstreamed replies passed 90 s. It too shared its cores, with `odd` and the oracles.
  The median TPOT was 107 ms with up to 974 streams, against 75 and 74 ms with about 860 in the two runs that had the cores to themselves. So on anchors that are
  short of CPU time, [the least speed](least-speed.md) does not keep a long reply under 90 s.

Two more runs gave no result. The first `power` never had a cluster, because `anchors found` reached an anchor of the scenario before it. A run of
`upgrade` and `replace` at cadeba1 was stopped in its first minute, to make room for bcfd828. Five rehearsals before 8790353 found no wrong token. Two of
them had gaps of up to 1.46 s, which were the garbage collector's in `features.py`; it is now off there, as in the other recorder.

**Not run in this check:** anything on separate machines after 240f09c, `draftmesh chaos` with all its faults, and so the search of disks for erased
text and the limit on memory; the simulation; the fuzzers; a mixture of experts; and `scripts/attacks --sockets`.

### What else was run
These were run by the authors, and not by the independent check.

| what | commit | result |
|---|---|---|
| simulation seeds 3,600 to 9,999 | 240f09c | **Seed 8565 failed**, and the others passed |
| seeds 0 to 3,599 | 8790353 | All passed. So did 0 to 1,739 at bcfd828, and 1,700 to 3,599 at dcec533 |
| `chaos --load peak`, with all 30 faults, seed 9101 | bcfd828 | No rule was broken, in 10,319 streams |
| an hour at `peak` with no faults, on a busy machine | 8790353 | The largest anchor had 269 MiB of its own memory at minute 17, 326 at 44 and 335 at 60. All 33 million tokens that were compared were right |
| `scripts/plant-bugs` | 8790353 | All 23 were caught within 32 seeds |
| the four fuzzers, for 3 minutes each | 8790353 | They found nothing in 569,000 inputs |
| `scripts/check-clients`, from cold | 8790353 | It passed |

In seed 8565, a client erased its stream and then repeated the request. It got 200 and at once the error `stream_erased`, with no text, where 410 is promised. The repeat had reached
an anchor whose replica was behind, and still listed the first request as awaiting admission. That was the one way in which a request could be answered without the replica
having caught up. Since dcec533 it catches up there too. The seed passes, but the fix changes the order of its events, so that is weak evidence.
`a_replica_that_still_awaits_a_streams_admission_does_not_find_it_once_it_has_been_erased` has since been written for it.

### Tests that were changed for this release
| test | verdict |
|---|---|
| a real model's unstreamed reply, given 45 s more than it usually takes (326c769) | **Looser** at first. Nothing checked the usual time that the tester gave, and a short reply got the time of its `max_tokens` |
| the same, judged by its real length and by the TPOT that the run shows (69dac82) | As strict as the stand-in's test, which leaves 52 s or more for faults. The old limit was wrong, since an 8B model can pass 90 s with no fault. It is still more than a real model had before, so that limit was replaced, and not met |
| `Shares` in the simulation, now applied at the end with no peers (182bf66) | The old test was wrong. The new one has the same threshold, in every seed instead of one in 31, and a planted bug goes with it. It is **looser** in two ways: it does not look while there are peers, and it looks only once the cluster is idle. `draftmesh chaos` still does both |
| `Shares` with few resumes (07ba336) | As strict. It used to suspect even the fullest anchor. It now excuses only one that responses since the fault name for over half of the streams, and it can suspect more |
| the checker's reading of 2,000 chats at a time (e538fd6) | As strict. Every rule that compares chats uses only what their outlines keep |
| the sandbox's `limits.rs` (08aba69) | **Looser** in two lines: a stopped worker could run for 30 s more, and 99 calls could fail after a kill. fe95080 mended both |
| the test of a late verdict on a schema, and six of placing grammar workers (08aba69) | The first is as strict, with the caller's own trials as the cause of the delay. The six went with that mechanism, and `grammar_isolation.rs` tests what they were for |
| one key's 600 streams in mid-reply, deleted (32a1227) | Slightly **looser**. The test was new, and admission now has a floor by count, which another test checks |
| the ledger's test appends, now sent by the stream's owner (4f868b8) | As strict. Random histories draw four times as many, of which one in four is the owner's |
| an anchor with no peers, in `drafts.rs` (752c1b4) | Stricter. The bound from both sides is back |
| pacing as a setting of a test's cluster (9362d9b); the panic in placement (49bfcfd); the SDK's warm-up (8790353) | As strict. No assertion, limit or pacing changed |
| requests while certificates are revoked (e3e5bd0) | Stricter, and changed by the checker itself. Each must get 200, where anything but 503 used to pass |

A second reader judged the checker's own changes stricter overall, with two weaknesses. `split` trusts its last answer from `/health`, so one that hangs can count as
serving for 5 s. And `restarts.sh` cannot be shown to be as strict as the lost script, and ignores the exit status of its load.
