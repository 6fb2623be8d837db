# Real peers beside a mixture of experts

**The problem.** Peers should gain most on a large mixture, whose passes are long, but no real peer had been timed beside one.

## The question for a cluster
What do real peers gain for an anchor of 8 cores that serves [the enlarged mixture](enlarged-models.md) to 16 and to 32 clients, and where does the rest of the time go?
One machine cannot answer that. The peers need 48 and 96 cores, and on the anchor's own machine they would share its memory bus, which is what limits its passes.
The smallest cluster that answers it has a machine of 8 cores for each load's anchor, and two cores for each of 1.5 peers a client.

## The ceiling
`draftmesh predict` recorded 4,096 positions, at which the enlarged 135M was right 67% of the time, and timed the passes on two VMs of a Zen 5 with 8 vCPUs. The ceiling supposes that every draft is free and always ready.
It verifies those above the one chance that gives the best result, and charges each reply its prompt.

| VM | a pass of 16 streams, ms | of 32 | of 128 | ceiling at 16 streams | at 32 |
|---|---|---|---|---|---|
| the first | 161 | 218 | 463 | 1.39 | 1.29 |
| the second | 108 | 149 | 327 | 1.25 | 1.13 |

The second VM's speed drifted while a draft token was being priced, so that one seemed to cost 1.36 decoded tokens. At 0.9, its ceilings are 1.38 and 1.26.
**The aim of 1.5 is above the ceiling.** Nine tenths of the ceiling's gain would be 1.35 at 16 streams and 1.26 at 32.

**Those passes were timed on the wrong text.** The first real run took 286 ms a token with no drafts, where `predict` had said 187. It gave every stream the same context and a few made-up tokens, which chose too few experts.
It now times the replies that it has recorded, each in its own context. These are the same two VMs, and the ceilings against which the runs below are judged.

| VM | plain reads, GB/s | a pass of 16 streams, ms | ceiling at 16 streams | at 32 |
|---|---|---|---|---|
| the first | 20 to 42 | 277 | 1.51 | 1.49 |
| the second | 40 to 56 | 163 | 1.43 | 1.44 |

## What real peers gave
[Another entry](real-benchmark.md#a-mixture-of-30b) has the runs. The medians are 1.27 at 16 streams and 1.19 at 32, or 1.26 and 1.07 at p99. **So the aims of 1.5 and 1.35 are missed, and so is nine tenths of the ceiling's gain.**
Only the aim of 1.1 over the anchor's own drafts is met. [The table of where the time goes](where-the-time-goes.md#real-peers-beside-the-enlarged-mixture) shows why: a pass takes nearly the sum of its memory time and its arithmetic time.

We added four anchors to the cluster, so that each load had three, which took turns with one fleet. That gave three rounds in the time of one. The VMs' speed varied more than the effect that we were measuring, and we could not tell whether the peers' VMs shared their hosts.

## A drifting machine priced drafts out
A log of every pass showed an anchor that verified 60 drafts a pass for two minutes, and then 20, just as its machine became quicker. The regression remembers 500 passes, which is four minutes here, and it had put the slow minutes down to their drafts.
Rehearsals with the measured times reproduced that, once the machine's speed was made to wander by about a third. Each figure is from one seed, and from the first version of the change.

| the machine | the cost model | right drafts for a stream in a pass, of 16 | of 32 | TPOT at p50 with 16, ms | with 32 |
|---|---|---|---|---|---|
| is steady | as it was | 1.19 | 0.96 | 219 | 309 |
| drifts | as it was | 0.68 | 0.60 | 231 | 334 |
| drifts | scaled by a twentieth of each pass's error | 1.06 | 0.92 | 219 | 323 |
| drifts | **scaled by a fifth of it** | 1.19 | 0.98 | 218 | 310 |

On the real machines at 32 streams, a stream had 0.68 and 1.02 right drafts a pass before that change, and 1.08 to 1.25 after it.

**The first version could diverge.** In two real trials the fit expected passes to take no time at all. We replayed the logs of 47 trials through the cost model, each after four made-up calibrations, of which one was far too steep.
Leaving out outliers and the first 64 passes made it worse. The cause was that the fit's own errors were taken for drift without limit, and that the prior was not scaled with the rest. The factor is now bounded to 1.5, and scales both.
Three of the 188 replays then went astray, and two do with no scaling at all, all after the steep calibration. The mean error of a pass's predicted time is 8.4%, against 10.5%. The bounded version first ran beside real peers in [the evening](the-evening.md).

Some anchors also prefilled in chunks of 40 tokens from their first pass on. The likely cause is that one disturbed pass made calibration stop early and extrapolate a steep line. It now needs two proportional doublings in a row.

## A brief doubt ended every job
One anchor dropped its peers for 12 s while it was measuring a gain of 1.31 from them, and another changed its mind four times in two seconds. The prediction is smoothed over a second, which is only two passes of this model.
A doubt must now last for 32 passes, unless passes are clearly slower beside the peers. We did not time that change by itself, and one later trial still went without peers for 27 s.

## What failed
- **Sixteen choices from a lone peer, and leaves down to a chance of 0.004.** A draft was then on offer in 87% of passes, and not 83%, which gained 1%. But two rehearsals of bad peers broke their limits, so we took it back. The real runs had it.
- **Wider and shallower trees** had a draft on offer in up to 91% of passes, and gained nothing more.
- **Buying a dear draft token where cheaper ones follow it.** A real anchor alternated between 10 and 40 drafts a pass, which looked like a greedy choice that stops at a bend of the curve. In rehearsals a search past the bend gained nothing, with drift or without.
- **Lifting every limit on slack** gained under 1%, so promise 4 is not what holds the gain down. Messages that cost nothing would gain 3%.

## On 32 cores
`draftmesh predict` replayed recorded drafts on an idle Zen 3 with 32 cores, for 200 peers that draft 40 tokens a second. The drafter was the base 135M, which is right only 61% of the time. Each range is over three runs.

| streams | no drafts, ms | speed-up from own drafts | from both | ceiling |
|---|---|---|---|---|
| 32 | 174–197 | 0.97–0.98 | 1.11–1.13 | 1.25–1.27 |
| 64 | 257–299 | 0.98 | 1.07 | 1.14–1.17 |
| 133, extrapolated from 64 | 421–495 | 0.99–1.00 | 0.98–1.00 | 1.06–1.08 |

So with only AVX2, a whole server at the evening's peak has little to gain from any draft.
