# Tracing real peers

**The problem.** [Runs with real peers](real-peers-under-load.md) had left three faults that no replay showed. At 128 streams, one run of five verified no draft. Honest peers were quarantined. And at 32 streams the default was slower than no drafts.
So two anchors with the 360M logged every pass, job and draft, with 128 and 48 real peers on other VMs. That took 115 core-hours. The programs were development builds, and the VMs' speed drifted by a quarter.

## Why drafts stopped
We had two guesses, and both were wrong. The waste cap was empty in under a tenth of the passes of any stretch. And the fit's time for one token, by which that cap is refilled, stayed between 5 and 11 ms.

The first run at 128 streams showed the cause. While clients are being added, nearly every pass is full of prompts, so the fit can hardly tell their cost from that of decoding. It put a prompt's token at 0.46 ms, where it later
found 0.30, and decoding correspondingly low. A draft token is priced like a prompt's until drafts have been timed. So the break-even chance reached 1, every job ended, and no draft was left to correct the price.
That run verified almost nothing for 150 passes. Even in good stretches the break-even chance was 0.7 to 0.9, so a small error is enough.

While passes hold hardly any drafts, the fit is now drawn towards a draft token that costs at most three quarters of a decoded one. Timed drafts outweigh that belief. We considered capping the price only where drafts are chosen.
But the waste cap would then still have charged the wrong price, and have allowed about four tokens a pass, which is too few to learn from.

In three whole runs after the change, the worst 50 passes at full load accepted 40, 139 and 10 tokens a pass. The last was again the end of the start, and the next 50 accepted 76. Three runs cannot show that a fault of one run in five is gone,
so a unit test has the wrong fit and its recovery.

## Why honest peers were quarantined
| cause | how it showed | change |
|---|---|---|
| A job that had delivered nothing was judged by all the evidence against its peer. No job delivers in its first two passes, so old doubts alone were enough. | 10 of the 11 quarantines at 32 streams | Only that job's evidence counts for this rule. |
| A peer that rejoined a team still held its old leaf, which was long overdue. It left the team in the same moment and lost its tree, without being told. | Most of those at 128 streams, while clients were being added | It holds no leaf when it joins. |
| Steps that had been delayed went beyond the job's allowance, and were dropped. | Two at 128 streams | The peer is told to send its tree again. |

In the last two cases the peer went on extending tokens that the anchor lacked, so all its steps were dropped, and it seemed silent. A small drafter soon errs, and so starts a new tree. The target's own file never does.
We first raised the allowance, and took that back, since a connection has a second such limit and any loss has the same effect.

| streams | peers | quarantines before | in seconds of passes | quarantines after | in seconds of passes |
|---|---|---|---|---|---|
| 32 | 48 | 11 | 40 | 1 | 80 |
| 128 | 128 | 16 | 282 | 1 | 192 |

The three changes were not measured apart. The one peer at 32 streams had really been late for six passes in a row.

## Threads that are preempted
At 32 streams, other threads took 0.64 of the anchor's eight cores with peers, and 0.28 without. Nearly half of the former was the VM's own network. A model thread that is preempted in the middle of a job holds up its step,
so we expected each such moment to cost the whole pass as much.

We built the obvious cure, at d5ef6132. A thread that has waited for a while looks for one that holds a job but is not running, and moves that onto its own core. In a second version it also takes the other's core.
These are passes of the 360M with 32 streams and a draft token each, in ms, in two alternated runs. The other program took 0.3 of a core.

| | as it was | lending the core | swapping the cores |
|---|---|---|---|
| alone | 23.5, 23.3 | 27.1, 27.8 | 29.4, 28.7 |
| beside bursts of 40 µs | 26.9, 27.9 | 32.9, 33.6 | 37.4, 36.8 |
| beside bursts of 300 µs | 25.1, 24.5 | 30.1, 30.2 | 33.1, 35.0 |

It lost even when it looked only every 150 µs, and was removed. The table also shows that the bursts cost 6 to 17%, and not the 30% that we had expected.
Running a stalled job a second time would need no waiting at all. It was not built, because the first thread would wake to read buffers that had been reused.

Nothing simpler helped either. These are TPOTs at 32 streams with real peers, in ms.

| as it was | each model thread pinned | `SCHED_BATCH` | both of those | one thread for the network | seven model threads | no drafts |
|---|---|---|---|---|---|---|
| 26.0, 25.4 | 26.5, 23.6 | 25.3 | 26.0, 25.9 | 25.7, 25.1 | 26.9 | 31.9, 25.5 |

So the model's threads are unchanged. After the fixes above, two rounds gave 28.4 and 27.0 ms with drafts, and 28.7 and 31.0 without.

## The release's programs
The next cluster's VMs were all Zen 3s, where the earlier ones had been Zen 5s. So [its figures](real-benchmark.md#with-drafts) do not show what these fixes gained. These are each round's TPOT in ms, at ba307806.

| clients | no drafts | own drafts | peers alone | both | quarantines | in seconds with peers |
|---|---|---|---|---|---|---|
| 1 | 9.2, 8.2, 8.3 | 7.6, 8.6, 8.2 | 7.5, 7.5, 7.1 | 7.7, 7.4, 7.7 | 7 | 330 |
| 8 | 17.2, 19.7, 17.2 | 17.0, 18.3, 17.2 | 17.9, 16.8, 17.9 | 17.8, 18.1, 16.9 | 4 | 330 |
| 32 | 43.4, 51.2, 44.8 | 44.4, 46.4, 43.7 | 47.8, 45.3, 43.8 | 51.3, 46.3, 49.3 | 18 | 520 |
| 128 | 150, 183, 187 | 144, 169 | 162, 166 | 159, 190, 184 | 0 | 820 |

Three of the five runs with peers at 128 streams verified almost no draft. That is probably right there: `predict` measured a draft token at the full cost of a decoded one, and the run that accepted 89 a pass was no faster.
But those runs were not traced. Nor was it tested whether the new belief in cheap drafts causes some of the loss at 32 streams.

The evening ran once, with drafts. Its 400 clients were too many for three Zen 3s, and its 320 honest peers were quarantined at least 56 times in seven minutes.
The cluster took about 530 core-hours, twice what was planned, because it was left running unattended. The evening's other runs were never started.
