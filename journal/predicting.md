# Predicting what a pair of models will gain

**The problem.** Whether the mesh helps depends on two models, a server and a load, and an operator could find out only by
installing it.

## The design

A formula for speculative decoding needs only the agreement and the cost of a pass. But it leaves out prefill, draft trees, peers
that are late, and the scheduler's limits. A rehearsal has all of those, because it runs the real scheduler. So `predict` measures
the pair, and rehearses with the stand-in charged those times and given that agreement.

That choice paid at once. An early version of the anchor's own drafter never started when one of its passes cost 17% of the target's.
A formula would have promised a gain of nearly two. The rehearsal predicted none, and the real run showed none.

A cost profile is a straight line, and a CPU's costs are not: a pass of 4 tokens took 8% longer than a pass of 1, and a pass of 16
took 57% longer. So the measured times are kept as a curve, with one weight for draft tokens and one for prompt tokens.

## Against real runs

The target was SmolLM2-135M widened 24 times, and the draft model agreed 80% of the time. One anchor served clients who each asked
again as a reply ended, with prompts of about 50 tokens and replies of 64 to 192. Their questions were not those that `predict`
uses. Each real figure is the median of 6 to 24 replies, in ms a token, and each prediction was made just before its runs.

In set-up A the anchor had six threads, and one peer had two threads on another VM. In B the anchor had four threads, and one peer
had one thread on the same VM.

| drafts | streams | A, predicted | A, real | A, error | B, predicted | B, real | B, error |
|---|---|---|---|---|---|---|---|
| none | 1 | 32.1 | 28.0 | +15% | 44.3 | 38.0 | **+17%** |
| none | 4 | 33.7 | 30.2 | +12% | 49.8 | 44.4 | +12% |
| none | 16 | 44.2 | 46.2 | -4% | 84.5 | 83.9 | +1% |
| the anchor's own | 1 | 11.8 | 11.3 | +4% | 17.5 | 15.7 | +11% |
| the anchor's own | 4 | 19.7 | 19.7 | 0% | 32.7 | 35.1 | -7% |
| the anchor's own | 16 | 46.0 | 50.8 | -9% | 85.9 | 93.3 | -8% |
| peers alone | 1 | 11.9 | 10.2 | **+17%** | 18.8 | 18.0 | +4% |
| peers alone | 4 | 25.3 | 22.8 | +11% | 39.8 | 41.5 | -4% |
| peers alone | 16 | 42.7 | 47.7 | -10% | 84.1 | 95.7 | -12% |
| both | 1 | 11.2 | 11.6 | -3% | 17.3 | 17.8 | -3% |
| both | 4 | 19.3 | 19.9 | -3% | 32.4 | 32.4 | 0% |
| both | 16 | 43.5 | 48.1 | -10% | 82.2 | 93.7 | -12% |

The VMs were noisy. Three runs of `predict` on A gave 23.9, 32.1 and 26.2 ms for one stream with no drafts.

## What was wrong at first

| version | what missed | why |
|---|---|---|
| the median of 7 timings of each pass | no drafts, 6 to 12% too low, and in a later run 26% | A reply waits for the slow passes too, so the mean is the right figure. |
| four peers on one VM, at the speed measured for one | peers alone at one stream: 9.0 predicted, 13.3 real | Together they drafted 125 tokens a second each, and not 235. Given 140, it predicted 11.0. |
| two or three peers on the anchor's VM | peers alone at one stream: 15.2 and 16.0 predicted, 24.5 and 22.7 real | The peers slowed the anchor's passes to 60 ms, from about 40. `predict` still assumes that they do not. |
| a rehearsal of three anchors | both at one stream: 15.2 predicted, 10.4 real | The real run had one anchor. With one in the rehearsal too the gap closed. Why three anchors did worse, with one stream and one peer for each, was not investigated. |

## With a real family

One figure for agreement cannot say how misses cluster, or which of them two drafters share, and the choice among drafters depends on both. So `predict` now records, at each token of real replies,
where the target's token ranked among a drafter's candidates and how sure the drafter was. The stand-in replays that over its own text. The first replay offered no candidate where the
stand-in allows only one token, so a lone peer's probe never ended. We took that for a fault of the anchor at first.

| drafter for SmolLM2-1.7B | first choice right | with a window of 64 tokens |
|---|---|---|
| 135M | 0.63 | 0.58 |
| 360M | 0.69 | 0.64 |
| the smaller copy | 0.91 | 0.79 |
| the target | 1.00 | 0.82 |

**The aim was to agree with [the real benchmark](real-benchmark.md) to within 15%, and that was missed.** The times are in ms a token.

| target | streams | drafts | predicted | real | error | predicted speed-up | real speed-up |
|---|---|---|---|---|---|---|---|
| 1.7B | 1 | none | 20.0 | 25.3 | -21% | | |
| | 1 | the anchor's own | 11.3 | 15.9 | -29% | 1.78 | 1.59 |
| | 32 | none | 63 | 76 | -17% | | |
| | 128 | none | 222 | 255 | -13% | | |
| 360M | 1 | none | 6.2 | 9.4 | -34% | | |
| | 1 | peers alone | 6.2 | 7.1 | -13% | 1.00 | 1.32 |
| | 1 | both | 7.2 | 6.7 | +7% | 0.86 | 1.40 |
| | 32 | none | 17.4 | 29.9 | -42% | | |
| | 32 | both | 15.4 | 28.2 | -45% | 1.13 | 1.06 |
| | 128 | none | 56 | 125 | -55% | | |
| | 128 | both | 53 | 147 | -64% | 1.05 | 0.85 |

The 360M was timed on the VM that served one stream, and for a peer of two threads where the real one had four. But on one machine, in the same minute, it was predicted at 18.5 ms for 32 streams and took 29.8.
So a real anchor's passes are slower than the same passes run back to back. A profile of that anchor had 32% of its time in the kernel. Leaving one of the eight cores free changed nothing. The cause was not found.

## After the allocator was mended

The cause was [a server's limit on allocator arenas](real-peers-under-load.md#what-was-found), which `predict` does not have. On a noisy VM it then gave 23 ms for a real 14, probably because a stalled pass raised that size
and all larger ones. So each size now takes its median, raised by the share that stalls added to all sizes together. Each prediction below was made on the machine of its real runs, for prompts of 240 tokens and replies of 440.

| target | streams | drafts | predicted | real | error |
|---|---|---|---|---|---|
| 1.7B | 1 | none | 23.5 | 21.0 | +12% |
| | 1 | the anchor's own | 13.0 | 13.3 | -2% |
| | 8 | none | 31.5 | 30.5 | +3% |
| | 8 | the anchor's own | 30.0 | 31.6 | -5% |
| | 32 | none | 78 | 83 | -5% |
| | 128 | none | 275 | 268 | +3% |
| 360M | 1 | none | 6.2 | 7.7 | **-19%** |
| | 1 | the anchor's own | 6.3 | 8.2 | **-23%** |
| | 1 | both | 6.3 | 6.5 | -3% |
| | 8 | none | 10.8 | 12.8 | **-16%** |
| | 8 | both | 7.4 | 10.2 | **-27%** |
| | 32 | none | 22.2 | 21.9 | +1% |
| | 32 | peers alone | 14.1 | 24.1 | **-41%** |
| | 32 | both | 13.7 | 23.0 | **-40%** |

The 1.7B's real figures are single short runs on a busy machine. **With peers under load, the aim is still missed.** Charging each stream 0.4 ms a pass for its peer's messages raised the last row only to 15.9, so that was not kept.
Real peers were also slower under load than when they were timed alone, since four shared each VM.

## What peers' messages cost

That charge of 0.4 ms was adopted later. [Bursts like those of peers' messages](tracing-real-peers.md#threads-that-are-preempted) lengthened passes by 6 to 17%, and the release's real peers fell short of the prediction by a fifth at 32 streams.
There the charge is 13 ms on a pass of about 60 ms. So it is an estimate that roughly fits those runs, and no new run has tested it. [A rehearsal of those runs](bugs/bug-637-prediction-overstates-peers.md) is close at 32 streams, and too hopeful at 8.

## The last comparisons
Beside real runs of SmolLM2-360M at 1 to 128 streams, the times that `predict` gave with no drafts were within 15%. With inputs rebuilt from those runs, its speed-up with peers was within 5% at 32 and 128 streams, but 21 to 30% too hopeful
at 1 and 8. So it now gives no figure for peers below 32. For the enlarged mixture at 32 streams it gave 1.24 and 1.32 on two VMs, where real peers gave 1.01 to 1.24.
