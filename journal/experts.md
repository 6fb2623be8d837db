# Mixtures of experts, and a CPU anchor under load

**The problem.** On a dense 8B model, peers added nothing from eight streams up, because the arithmetic of a pass was then the limit. A
mixture of experts reads nearly all its weights in a busy pass and does little arithmetic with each, so further tokens should be cheap.
[gguf-speed.md](gguf-speed.md) has the summary of what was measured. All times here are from VMs with 8 cores of a Zen 5.

## Running experts
The router's scores are computed in floats, one SIMD lane for each expert. A token takes the best scores, and a tie goes to the lower
number. Each expert then runs once on the tokens that chose it, and a token adds its experts' outputs in the order of their numbers. On
random files the logits are within 0.04 of llama.cpp's, as the dense families' are.

A dense pass is cut into parts of 96 tokens. That would read all the experts again for each part, so a mixture's parts have 512.

**Threads stay awake.** An expert is one job, and idle threads steal parts of it. A rayon thread that waits for a stolen part goes to sleep,
and waking it is slow in a VM. Commit c9a0ab7 has it poll instead. In ms a pass, with the two run in turn:

| tokens | 1 | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|
| sleeping, beside another load at first | 40 | 127 | 272 | 400 | 968 |
| polling | 49 | 126 | 240 | 372 | 884 |
| sleeping | 51 | 132 | 250 | 394 | 944 |
| polling | 48 | 122 | 234 | 368 | 850 |

Beyond about 64 tokens each further one costs 2.6 ms, or 6.3 ns for each 1,024 multiplications on one core. A loop of nothing but the
byte dot product instruction took 6.7 ns for as many on a like VM. So the kernel is at these cores' limit, and only more cores would help.

**Attention prefetches the next page.** At 2,000 tokens of context on Qwen3-30B-A3B's shape, that took a pass of one stream from 47 to
44 ms, and one of four streams from 112 to 104. On the dense 8B it changed nothing at one stream, and saved 4% at four.

## The cost model
The fit drew every bend towards a straight line, and timed only passes of up to 64 equal tokens at start-up, which all choose the same
experts. An anchor that had run small passes would then price a large one at the steep rate of the small. It now times 1 to 256 different
tokens, and the fit returns to that curve wherever recent passes say nothing. The stand-in has no such curve, so nothing changed for it.

## A model to measure with
The first router was a plain random matrix. It sent most tokens to a few experts, because a layer's inputs all point in much the same
direction, and the pass of 32 tokens read too little. `benchmark/real/routers.py` now removes that common part. These are the experts that
a layer uses, of 128, on a text that the routers were not fitted to:

| tokens | 4 | 16 | 32 | 64 |
|---|---|---|---|---|
| a plain random router | 40 | 79 | 96 | 108 |
| with the common part removed | 46 | 100 | 119 | 126 |
| if every choice were independent | 47 | 108 | 125 | 128 |

The widened model uses 14 experts a token, so that it has the real model's 3.3B active weights. The real one uses 8, and so reads all its
experts only in larger passes. Its true shape took 50, 123, 279, 387, 529 and 668 ms for 1, 4, 16, 32, 64 and 128 tokens, so drafts should pay
less on it at 16 streams than they do here.

## Every run
TPOT in ms at p50 on the widened mixture, for each of three VMs, which ran the arms in different orders. The server's is its best setting on that VM.
The arm with both kinds of drafter ran on the last two.

| streams | the server | no drafts | peers | own drafter | both |
|---|---|---|---|---|---|
| 1 | 67, 58, 53 | 58, 51, 46 | 56, 45, 54 | 46, 47, 44 | 36, 63 |
| 4 | 223, 187, 187 | 184, 150, 138 | 186, 128, 154 | 131, 145, 134 | 150, 161 |
| 16 | 652, 572, 539 | 394, 323, 291 | 218, 196, 230 | 236, 205, 219 | 236, 252 |
| 32 | 1084, 1043, 970 | 478, 378, 364 | 294, 251, 290 | 223, 267, 248 | 208, 281 |
| 64 | 2023, 1836, 1813 | 421, 440, 459 | 449, 359, 444 | 397, 458, 372 | 323, 394 |

With its default drafting the server took 109, 293, 1,020 and 2,029 ms at 1 to 32 streams. With at most two draft tokens, each over 80% sure, it tied
its plain setting at 1 and 4 streams and lost at 16. So its drafting was not tried further at 32 and 64. Our arms' texts were equal in every round.

Earlier builds on one VM gave speed-ups with peers of 0.95 and 0.97 at one stream, 0.98 and 1.00 at 4, 1.66 at 16, 1.44 at 32, and 1.13 and 1.36 at 64.

Last, each load was sent once as open and once as private requests, which get no drafts, back to back on one running anchor. The speed-ups at p50 were
0.98 and 1.08 at one stream, 1.01 at 4, 1.65 at 16, 1.51 at 32 and 1.42 at 64. At p99 they were 0.97 at 4, 1.34 at 16, 1.38 at 32 and 1.29 at 64.

## The dense 8B's failover
A pause of 2.4 s had been put down to the failover. Recording every gap showed pauses of up to 1.7 s with no fault at all: a long prompt
was prefilled in chunks of 300 tokens, and a failover waited for three such passes. Each row is one run on three anchors, in which
one anchor was killed, one frozen for 10 s, and another killed. The figure is the longest pause in any reply, in seconds.

| | `chaos load` | 495-token prompts |
|---|---|---|
| chunks with no limit on their time | 3.2 | not run; 2.4 in an earlier run |
| at most 0.3 s of prefill a pass (d70fb0b) | 2.02 | not run |
| 0.25 s, and twice that while a moved stream waits (c37e5eb) | 2.26 | 1.96 |
| the same, but new prompts do not fill the moved streams' pass | 1.44 | 1.79 |
| the same again, on a later build | 0.84 | not run |

The 2.26 and the 1.79 each came from the eviction of an anchor that was alive, a moment after a change of leader or of members. [That was mended later](health.md#an-anchor-that-stores-entries-is-not-dead).

In rehearsals of the stand-in, the limit changed no figure of `peak`, `quiet`, `trace` or the compute-bound cost. At `trace-peak` the p50 was the same,
and the p99 with peers was 105, 111, 93 and 100 ms for four seeds, against 101, 100, 96 and 100 without the limit.

## The dense 8B under `chaos check`
The last two runs in that table each broke one rule.

**One request got 429, 0.2 s after a kill.** An anchor reported a moved stream's whole text as its prefill backlog, until the running pass had ended and
the blocks were imported. The leader scales each account's waiting prompts by that backlog, so a caller with two tiny prompts waiting seemed to have seconds
of them. The backlog now leaves out blocks that are in host memory or already computed.

**A reply of 561 tokens that was not streamed outlasted the checker's 90 s.** While nothing failed, streams took 104 ms a token in one run and 111 to 119 in the other.
At that speed the load's longest replies, of 800 tokens, can pass 90 s with no fault. So that limit was [replaced for real models](../docs/checks.md#with-a-real-model).
The reply that failed was not such a case: it needed about 65 s, and the faults took it past 90. An independent reader found the first form of the
new limit looser, because it trusted a TPOT that was only declared, and used `max_tokens`. With both mended, that reader judged it as strict as the stand-in's.

The run was then repeated once, with the same load, seed and faults, on VMs that turned out faster: 69 ms a token. No request got 429, the three unstreamed replies
took 22 to 57 s, and all 32,066 tokens were right. **It still failed, on two other rules.**

- `ShortGaps`: before any fault, a tiny request waited 1.9 s for its first token. All twelve clients had begun at once, the long prompts on one anchor had
  become overdue, and earliest deadline first then put them all ahead of it. A test in virtual time showed a wait of 4.7 s. Prompts that fit in a quarter of a
  pass now go first (09c7776), which brings that test under 0.5 s. In six rehearsals of the stand-in, no median moved by more than 2%.
- `Shares`: "anchor 0 ran fewest streams, yet got 0 of 22". Here the test was wrong. It learns each anchor's streams from resumes, and too few came in the 2.7 s between the last
  recovery and the end of the load, so it required a new stream on every anchor. By their first responses, anchor 0 had 8 of the 12 running streams. The anchor that had
  just returned got both full-size requests, and none of the 20 tiny ones. The rule now also counts earlier responses when resumes are few. That clears an anchor which
  has over half of the streams, and catches an empty one that a single resume used to hide.

An independent check repeated the run at 8790353, and it broke no rule. The three faults paused replies for 0.94, 1.24 and 0.99 s, and no unstreamed reply took over 90 s.
Its VMs were faster still, at 62 ms a token, and it had too few new streams in any calm to exercise `Shares`.

## The mixture's failover
With 48 clients a pass took about 1 s, and a moved stream waited for up to five of them.

| it waited for | now |
|---|---|
| the pass that was lost | it is shorter: prompts get twice the fixed cost of a pass only while the whole stays under 0.75 s |
| the pass that the new owner was running | it is cancelled between two layers, if over 0.25 s of it is left. No stream loses two passes in a row |
| a pass without it, if the imports took over 0.1 s | imports may take as long as two passes |
| a pass that was filled up with new prompts and drafts | that pass takes no new prompt, and no drafts that would take it past 0.5 s |
| another, if the moved streams' last tokens needed over 0.5 s | the pass may have twice the usual prefill. There is also less to do, since a slow pass's blocks are now exported at once, and not after the next pass |

These are the longest pauses in seconds, from one run each. The later runs had 48 peers, on 16 further cores in the first and on 8 in the others. They were on other VMs than the first, which
were probably faster, so not all of the gain need be the code's.

| | first kill | freeze | second kill | TPOT at p50, ms | TTFT at p50, s |
|---|---|---|---|---|---|
| before | 4.1 | 4.7 | 4.6 | 253 | 3.0 |
| with those changes, but one pass's time for imports (d459db3) | 1.6 | **2.3** | 1.6 | 225 | 1.8 |
| with two passes' time for imports (e02e615) | **2.2** | 1.8 | **2.1** | 212 | 1.8 |
| with no second move (240f09c) | 1.5 | 1.5 | 1.5 | 206 | 1.7 |

Of the 92 streams that moved in the middle two runs, 79 paused for about 1.7 s or less. The other 13 came a pass later. In the two cases that were traced, their new owner had resumed
them, as its counts of prefilled tokens show, but their next tokens came from the other survivor. Each time a prompt was waiting for its first token. The leader counted such a prompt in its new
owner's backlog, and evened the backlogs by moving replies that would have been served before it. Since 872f822 it does not. In the last run, no
stream paused for more than 1.48 s. Its 275 replies were not compared with the oracle's.

An anchor with one of these models took 25 to 35 s to restart. The checksums that came later added about 30% to a small model's processor time for a failover.

## Why drafts gain little at 64 streams
One more run timed 64 streams with and without drafts, back to back, with 66 peers on 24 further cores.

| | TPOT at p50, ms | at p99, ms | tokens a stream gains in a pass | tokens in a pass, prompts' included | a pass, ms |
|---|---|---|---|---|---|
| no drafts | 304 | 312 | 1.00 | about 83 | 321 |
| peers | 258 | 288 | 1.75 | about 167 | 470 |

That is **1.18 times, against a floor of 1.4**. The drafts are good: 64% were accepted, and the peers' cores were idle for 60% of the time. But a pass costs about 172 ms and 1.8 ms a
token, so doubling its tokens makes it 1.46 times as long. Without any prompts the gain would be only 1.20. In a profile of large passes, 82% of the time was in one
SIMD kernel, taken to be the experts' matrix product, and sharing work between threads took a few percent. Listing the logits for the sampler takes 2 to 3 ms for 64 tokens.

For 1.4, a token would have to cost about 0.7 ms with the same fixed cost. That needs 2.5 times the arithmetic for the same memory bandwidth. Sixteen such cores might come
near it, but the largest VM had eight. The cost of a token also differs between VMs, from 1.1 to 2.6 ms, which would explain the spread of 0.94 to 1.42 in the runs above.

These changes to the kernel were tried in one process on one VM, in turn. Each figure is the median of three passes, in ms.

| tokens | 64 | 128 | 192 | 256 |
|---|---|---|---|---|
| as it is | 319 | 388 | 455 | 531 |
| an expert is never split between threads, until few are left | 318 | 390 | 451 | 563 |
| prefetching 16 KiB ahead, and not 4 | 326 | 377 | 459 | 579 |
| prefetches spread between the tokens | 318 | 360 | 470 | 557 |
| non-temporal prefetches | 305 | 365 | 452 | 551 |
| no prefetching | 442 | 564 | 657 | 729 |
| a bound: every expert reads the same weights, which stay in the cache | 188 | 324 | 424 | 537 |

From about 192 tokens on, a pass would be hardly faster if it read no memory at all, so no better overlap of reading and arithmetic can help. None of these was kept.
Non-temporal prefetches saved 5 to 9% in passes of 1 to 64 tokens in a second series, but have not been tried on a dense model or another processor.

## One stream at 0.7 of the server's speed
An outside check saw this on one machine with six cores. We could not reproduce it. On six cores of three VMs, one token of the widened dense
model took 70 to 114 ms, against llama.cpp's 82 to 139 on the same VM, and AVX2 cost under a tenth more. Two things did give such a figure:

- `draftmesh up --anchors 1` gave its anchor half the cores, even with no peers. Three threads took 126 to 170 ms where llama.cpp's six took
  82 to 94. This is the likeliest cause, and `up` now uses them all.
- With transparent huge pages turned off, the sleeping threads took 90 ms where they had taken 70. The polling ones took 65.

## Wrong guesses
1. *A random matrix routes at random.* See above.
2. *Arms that are run a quarter of an hour apart can be compared.* The same arm differed by a fifth on one VM, which shares its memory
   bus with other tenants. `compare.py` now times the mesh beside private requests on the same anchor.
3. *The same prompts can serve for both.* A chat that was once private stays so. The first such runs therefore got few drafts or none, and were discarded.
4. *The failover was slow.* The passes around it were.
5. *The mixture's last late streams had missed the time allowed for imports.* Doubling that time did not help them. They had been moved twice.
