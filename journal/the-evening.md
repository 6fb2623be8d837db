# The evening

**The problem.** No run had put the whole design together on a real model: three anchors with a mixture of experts, real peers of which some lie and some leave, and a failover.
The scheduler's last changes had not run beside real peers either.

## The questions for a cluster
1. What do 144 real peers gain for 96 streams on three anchors of 8 cores, if a fifth lie and a tenth leave each minute? Does every reply survive the loss of an anchor?
2. What does the release give one such anchor with 16 streams, and a dense model with one stream and four?

One machine cannot answer these. The evening's peers need 288 cores, and must not share the anchors' memory bus.
The VMs differ by more than the effect, so each arm must run on the same anchors, three times. Three sets of anchors take turns with one fleet, which costs no more core-hours than one set for three times as long.

The cluster had 72 machines of 8 cores at its largest, and took 378 core-hours. The programs were those of 36e4d366. Later commits changed the scheduler in when a stream may rest, in the first 16 passes of a new batch, and in [which remainders a pass takes](#a-queue-of-long-prompts). Placement also came to favour a cached prompt a little more.

## First tokens came a pass too late
[Earlier runs](real-benchmark.md#a-mixture-of-30b) broke the rule on first tokens at 16 streams (bug 1409). Their logs showed why. A pass may prefill about 175 tokens of this model, and the median prompt has 190.
So half of the prompts left a remainder, often of under 10 tokens, which waited for a whole further pass. With drafts, that pass is half as long again.

A pass now also takes a remainder of up to half its chunk. These are rehearsals of 300 replies with the times of two real VMs, with one seed, and with this change alone.

| VM | streams | arm | TTFT at p50 before, ms | after | TPOT at p50 before, ms | after |
|---|---|---|---|---|---|---|
| the first | 16 | no drafts | 1,419 | 1,082 | 298 | 298 |
| the first | 16 | both | 1,835 | 1,419 | 221 | 222 |
| the first | 32 | no drafts | 1,642 | 1,281 | 406 | 406 |
| the first | 32 | both | 2,142 | 1,674 | 313 | 313 |
| the second | 16 | no drafts | 915 | 912 | 179 | 178 |
| the second | 16 | both | 1,194 | 961 | 152 | 152 |
| the second | 32 | no drafts | 1,105 | 875 | 267 | 267 |
| the second | 32 | both | 1,509 | 1,173 | 217 | 217 |

We had expected TPOT to gain too, since fewer passes read every expert, but it did not. The cost is that a pass can spend half as long again on prefill.
On real machines, the median TTFT at 16 streams went from 1.43 s to 0.89 with both, and from 0.89 to 0.76 with no drafts. Those were other machines on another run.

**The change exposed a hole in promise 4.** One of the 360 cases of `drafts_that_turn_costly_in_a_batch_far_larger_than_any_before_keep_the_limit` reached 1.211. A burst of 32 prompts had put about 21 prompt tokens in every pass.
The fit could not tell their time from the batch's, and expected 247 ms of a pass that took 201. That hid costly drafts, although the batch counted as timed. Passes without prefill are now believed only once 16 such passes have been timed. The test is unchanged.

### A queue of long prompts
With both changes and the new rule on rests, `peers_that_favour_one_anchor_draw_no_queue_of_200_clients_to_it` gave 1.286, where promise 4 allows 1.2. We took the changes out in turn, over the test's seed and seven more.

| build | the test's seed | mean of eight | the worst | seeds over 1.2 |
|---|---|---|---|---|
| without any of the three | 1.05 | 1.12 | 1.21 | 1 |
| with all three | 1.29 | 1.19 | 1.43 | 3 |
| without the remainder | 1.12 | 1.16 | 1.27 | 3 |
| without the rule on timed batches | 1.19 | 1.15 | 1.19 | 0 |
| without the rule on rests | 1.25 | 1.18 | 1.33 | 3 |
| with only the rule on rests | 1.10 | 1.15 | 1.26 | 2 |
| **with all three, but a remainder only for a lone prompt** | 1.12 | 1.17 | 1.25 | 2 |

We kept the last. A remainder needs a pass of its own only if no other prompt waits, and without the rule on timed batches the other test fails. The real runs and the rehearsals above had the wider rule, and were not repeated.
The builds differ by little more than the seeds do, so **the test passes partly by the luck of its seed**, as it did before. That is bug 1571, whose test has a seed that fails.

## The results
[The manual](../docs/real-benchmark.md#the-results) has every trial on one anchor. These are the medians of the three ratios, each of which compares a set of anchors with itself.

| load | aim at p50 | measured | aim at p99 | measured | aim over own drafts | measured |
|---|---|---|---|---|---|---|
| dense, 1 stream | 2.0 | 2.36 | | 2.29 | 1.25 | **1.06** |
| dense, 4 streams | 1.5 | 1.87 | | 1.59 | 1.15 | 1.21 |
| the mixture, 16 streams | 1.5 | **1.31** | 1.35 | **1.29** | 1.1 | 1.13 |
| the evening, 32 streams an anchor | 1.5 | **1.23** | 1.35 | **1.25** | 1.1 | 1.20 |

These are the evening's trials, with the TPOT at p50. The manual now has [those of release 0.5](the-evening-in-0.5.md).

| anchors | no drafts, ms | own drafts, ms | both, ms | speed-up from both | the same at p99 | speed-up over own drafts |
|---|---|---|---|---|---|---|
| the first set | 383 | 353 | 294 | 1.30 | 1.14 | 1.20 |
| the second | 331 | 308 | 269 | 1.23 | 1.27 | 1.14 |
| the third | 358 | 449 | 304 | 1.18 | 1.25 | 1.48 |

The leading anchor of the second set then lost its power. Every reply went on, and the longest pause was 1.6 s.

Bold figures in the first table miss their aims. The mixture's [ceiling](peers-beside-a-mixture.md#the-ceiling) is about 1.45, and nine tenths of its gain is missed too. One anchor with 32 streams was not timed again by itself.

`bench-real --from` divides the arms' medians instead, which gives 2.52, 1.95, 1.58 and 1.22 at p50. We publish the ratios within a set, since the sets differ. Each phase had its own seed, so the arms on one set had different questions.
The arm with peers alone did not run. The evening's first phase measured about 310 replies a trial, and the other two about 230.

That report finds the rule on first tokens kept at every load, over the medians. Within one set, the p99 of TTFT passed 1.2 times that with no drafts in two of the three rounds at 16 streams (1.29 and 1.30), and in one of the evening's (1.22).
Each of those is the one or two longest prompts of a trial. No round of the dense model repeated bug 1405, in which four streams once had a worse p99 with peers than with no drafts, so we closed it without finding its cause.

Liars were quarantined 761 times, and an honest peer once. `status` said that terminals had given 1.34, 1.29 and 1.25 over the anchors alone, give or take 0.17, where the trials gave 1.20, 1.14 and 1.48.
Rehearsals like those of `predict` gave 1.17 to 1.34 at 16 streams and 1.23 to 1.30 at 32, which is within 11% of the trials. `predict` still prints no figure for peers below 32 streams.

## Where the time goes
These are means over the evening's nine anchors. The time in passes is from their clocks, and their cost models divide it between the kinds of token.

| | no drafts | both (the default) |
|---|---|---|
| the limit on TPOT, ms | 253 | 179 |
| TPOT at p50, p90 and p99, as medians, ms | 358, 393, 424 | 294, 329, 352 |
| TTFT at p50, p90 and p99, as medians, ms | 955, 2,826, 5,077 | 1,192, 3,587, 5,862 |
| tokens in a pass, prompts included | 48 | 93 |
| a pass, ms | 359 | 470 |
| prefill, % of the time | 9.3 | 11.6 |
| decoding, % | 90.1 | 69.6 |
| right drafts, % | | 10.7 |
| wrong drafts, % | | 6.3 |
| own drafts, % | | 0.9 |
| between passes, % | 0.6 | 0.9 |
| tokens a pass for the median reply | 1 | 1.80 to 1.89 |
| tokens a pass for the slowest reply | 1 | 1.13 to 1.76 |

The limit is the time to read a pass's weights at the machines' median of 53 GB/s. That is 13.4 GB with no drafts, and at most 16.3 GB with them, in a pass that gives a stream 1.72 tokens. The arithmetic would take less, at 196 ms a pass.
So the anchors take 1.4 times their limit with no drafts, and 1.6 times with them. Three things keep the gain below its ceiling.

- **Memory reads and arithmetic [do not overlap](further-tokens.md#what-stands-in-the-way)**, so a further token is never free.
- **Peers are scarce.** With a fifth lying and others being probed, there are about 1.2 honest peers for each stream, and they are spread unevenly. One anchor had 16 peers while the others had 59 and 68. A stream gained 1.72 tokens a pass, against 2.08 on one anchor with 1.5 honest peers each.
- **An anchor can misjudge its first minutes.** Two of the nine verified almost no draft for about three minutes, and took their machines' drift for the peers' doing (bug 1408). Most of that fell in the warm-up.

In each set, one anchor ran about half as many streams as the others at the same TPOT, and `status` called it 1.9 to 2.9 times as slow. It also received most copies of the KV cache, through a tunnel that shared its cores. We did not separate that from the machines' own differences.

With one stream of the dense model, the anchor's own drafts give 3.5 tokens a pass and peers give 2.9, in a pass that is a third shorter. Peers save the quarter of its time that the anchor would spend drafting, but their drafts are shallower, since they have only one pass in which to make them.
