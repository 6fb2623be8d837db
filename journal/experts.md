# Mixtures of experts, and a CPU anchor under load

**The problem.** On a dense 8B model, peers added nothing from eight streams up, because the arithmetic of a pass was then the limit. A
mixture of experts reads nearly all its weights in a busy pass and does little arithmetic with each, so further tokens should be cheap.
[The documentation](../docs/real-models.md#speed) has the summary of what was measured. All times here are from VMs with 8 cores of a Zen 5.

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
