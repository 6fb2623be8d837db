# Why real peers gained nothing under load

**The problem.** [The real benchmark](real-benchmark.md) gave speed-ups of 1.0 at 8 streams, 1.06 at 32 and 0.86 at 128. We printed every job, pass and quarantine, both in replays of recorded drafts and on real peers.

## The ceiling
On 8 vCPUs of a Zen 5, a pass of the 1.7B takes about `max(17, 4 + 0.82 x tokens + 0.00087 x context)` ms. Each token of a reply also brings 0.55 tokens of prefill, which no draft saves.
A draft token saves only the fixed cost and the read of the KV cache. At 128 streams, perfect and free drafts would give 1.21 with four tokens a pass, and 1.31 with endless ones. At 32 streams those are 1.3 and 1.4.
At 8 streams they would give 1.9, but only the 135M keeps up there, and its replay gives 1.24. **So on this processor the target of 1.5 is out of reach at 128 streams, and those at 8 and 32 need drafters that we lack.**

## What was found
| cause | how it showed | change | effect |
|---|---|---|---|
| A server has four allocator arenas, and the model's threads fought over their locks. | A profile had 10% of the cores asleep in the allocator, and 23% waiting for those. | A pass's jobs no longer allocate. | Lifting the limit alone took a pass of the 360M at 32 streams from 47 ms to 30. |
| The youngest stream's slack barred most sure drafts. | 121 of 127 streams had a draft, and 53 tokens were verified. | [Rests](rests.md) | 1.09 to 1.16 in a replay. |
| Noise was blamed on drafts, and the waste cap stayed in debt. | A real anchor's allowance was zero for hundreds of passes. | The scheduler allows for noise, and bounds a debt. | Not measured alone. |
| Newcomers were judged by the narrowest window, so on a busy CPU they looked useless and got no trial. | 24 of 48 peers were idle at 32 streams, while the others had two jobs each. | They are judged by the whole text. | Not measured. The runs below lowered the bar for every job instead, which left 11 idle but kept useless peers working. |
| A run that the pass did not verify to its end counted as a short one. | The target's own file seemed to deliver 0.44 of its forecast. | None was kept. | Counting it as a usual one, as the runs below did, gave 1.1. But peers then went on drafting where no pass could afford their tokens. |
| One document filled a slow anchor's queue. | 429 at eight clients. | Admission counts a waiting prompt as a second at most. | No refusal in any run since. |

### Quarantines
Nearly all came from the rule against a peer that has given its stream nothing, which needs only half the usual evidence. That evidence was inflated in four ways.

- A peer was expected to draft as much as in a mean pass, although most passes are shorter than that, since a few hold prompts.
- A wrong first choice counted as an error, and again as the empty pass that follows it. Real errors come in clusters.
- The target's own file was expected to be nearly perfect even with a window, where it is right 0.8 of the time.
- A large drafter that had become slower since its probe cost the whole peer its standing.

With 128 real peers there were 10 to 14 quarantines in a trial of two minutes, where there had been about 27 in a shorter one. The four changes were not measured apart.
We considered pardoning a lapse for every 200 right tokens, and did not build it: a peer could then withhold from every second chat.

### The probe
The probe asks only where the answer differs from its text, and those places are hard. These are 30 probes of the 135M against the 1.7B.

| questions | mean share right | probes below 0.4 |
|---|---|---|
| the first 24 of 35 | 0.46 | 9 |
| the clearest 24 of 35 | 0.55 | 2 |
| the clearest 24 of 56, in a longer text | 0.61 | 0 |

So the pass mark is 0.4 again. No honest peer failed its probes in the evening below.

### Messages
With peers, a pass that held no draft took 104 ms where it had taken 76. We blamed messages, each of which preempts one of the model's threads while the other seven wait. Part of that was our own printing.
A peer now keeps deep and unlikely steps for its next draft, and a resting stream's peers get no orders. That was not measured alone. At 32 streams of the 360M, the threads that serve still took half a core, and peers gained nothing.

| tried, with both kinds of drafts | TPOT at 8 streams, ms | at 32, ms |
|---|---|---|
| nothing, median of three | 10.2 | 23.0 |
| seven threads for the model, one run | 9.6 | 26.7 |
| `SCHED_BATCH`, so that no thread of ours preempts another, one run | 10.3 | 22.8 |

Neither was kept.

## The questions for a cluster
1. **With these changes, do real peers speed up 8, 32 and 128 streams, and are honest ones still quarantined?** One machine of 32 cores holds only 12 peers beside an anchor, and they slow its passes.
   The smallest cluster that answers it has a VM of 8 cores for each load's anchor, and two cores for each peer.
2. **Does a whole evening hold together with a real model?** That is three anchors, 400 streams, real peers of which a fifth lie and a tenth leave each minute, and one anchor killed.
   It takes three such anchors, one VM for the gateway and the clients, and a core for each of 400 peers.

Only 1 GiB could be copied to the VMs, so the target was the 360M. Two clusters took 300 core-hours. [Another entry](real-benchmark.md#figures-that-the-manual-no-longer-has) has the second's figures, from 2a14e3d3.
Peers gained 1.1 to 1.25 at 8 streams and nothing at 32. The evening held together, and gained 1.05 to 1.18.

Five runs at 128 streams, one of them on seven threads, accepted 63, 44, 188, 134 and 0 draft tokens in a mean pass. The two best made 1.4 times as many tokens a second as the run with no drafts between them.
But the VM's own speed drifted by as much. **Why the others verified so little was not found.** Fitting the cost model again to logged passes priced a draft token soundly every time.

After those runs, two of their changes were taken back, as the first table says. Replays of the 1.7B then gave 1.24 at 8 streams, 1.05 at 32 and 1.13 at 128. Real peers have not been timed since.

## The questions for two more clusters
3. **What bars drafts at 128 streams, and what do honest peers do just before they are quarantined?** Neither shows in a replay, and one machine has no room for 128 real peers.
   It takes an anchor for each of 32 and 128 streams, which logs every pass and job, and two cores for each of their 176 peers.
4. **On the release's programs, what do peers gain at 1, 8, 32 and 128 streams, and does the evening still hold together?** This takes the machines of the first two questions.

[The answers to the third](tracing-real-peers.md) have a file of their own.
