# The tail under bursts and long prompts

**The problem.** When a whole class sent its prompts within seconds, an outside load gained over 2 at the median of TPOT, but only 1.1 to 1.3 at p99. In `trace-peak` the default broke the rule on first tokens.
No scenario of ours had such bursts, and a rehearsal could neither replay a trace nor refuse a request.

Unless they say otherwise, figures are rehearsed, at the reference cost and with the 600 peers. Pairs are TPOT in ms at p50 / p99, and triples are TTFT in ms at p50 / p90 / p99.
A mean over two seeds varies by about 1.5% at p99 in `trace-peak`, and by 5% under bursts.

## The traces
`benchmark/bursts.py SHAPE SEED` prints ten minutes of steady chats, with a burst of 40 to 120 prompts every 10 to 20 s. At each shape's rate, about 400 streams run with no drafts.

| shape | a burst lasts, s | its median prompt and reply, tokens | used for tuning |
|---|---|---|---|
| `class` | 1 to 4 | 200 or 500, and 320 | only for the table below |
| `quiz` | 1 to 4 | 700 and 60 | only for the table below |
| `documents` | 1 to 4 | 1,400 and 200 | seeds 1 and 2 |
| `exam` | 0.3 to 2 | 1,500 and 48 | seeds 1 and 2 |
| `mixed` | 0.5 to 6 | any of those | no |
| `lookups` | 2 to 5 | 200 and 320, or 600 and 160. The steady requests are of the second kind | no |

    benchmark/bursts.py mixed 11 > mixed.csv
    draftmesh rehearse --fleet benchmark/fleet-600.json --replay mixed.csv --rate 23 --streams 2000 --seed 11 --arm no-peers,both --json

## What the slowest replies waited for, before any change
These are means over the slowest 1% of 2,000 replies, at 03dec8cf. The last four columns are ms for each of their tokens, as the anchors' cost models divide the passes. `rehearse --json` prints them.

| load | arm | TPOT | speed-up at p99 | prompt | reply | passes a token | prefill | decoding | verifying | own drafts |
|---|---|---|---|---|---|---|---|---|---|---|
| `class` | no drafts | 46.6 / 54.9 | | 359 | 92 | 1 | 16.7 | 39.2 | | |
| | default | 19.3 / 28.7 | 1.93 | 485 | 128 | 0.53 | 10.1 | 15.9 | 2.7 | 1.0 |
| `quiz` | no drafts | 55.0 / 117.3 | | 833 | 26 | 1 | 91.9 | 43.7 | | |
| | default | 24.5 / 72.9 | 1.61 | 907 | 26 | 0.52 | 60.2 | 16.1 | 3.5 | 0.7 |
| `documents` | no drafts | 61.0 / 105.8 | | 1,030 | 70 | 1 | 68.9 | 49.4 | | |
| | default | 27.0 / 64.1 | 1.65 | 1,048 | 60 | 0.40 | 57.4 | 13.7 | 3.4 | 1.7 |
| the same, one seed | no drafts | 69.2 / 112.0 | | 959 | 71 | 1 | 73.8 | 49.6 | | |
| | default, with the slower peers of `sibling` | 44.0 / 74.8 | 1.50 | 982 | 55 | 0.34 | 61.4 | 12.9 | 4.0 | 6.5 |
| `exam`, one seed | no drafts | 71.8 / 240.4 | | 1,317 | 18 | 1 | 215.8 | 43.7 | | |
| | default | 39.0 / 131.5 | 1.83 | 2,139 | 21 | 0.52 | 121.2 | 17.2 | 4.3 | 1.7 |
| `trace-peak` | no drafts | 93.3 / 108.8 | | 1,373 | 53 | 1 | 60.0 | 47.7 | | |
| | default | 71.2 / 82.8 | 1.32 | 1,079 | 386 | 0.54 | 48.4 | 22.6 | 8.7 | 2.3 |

**Under bursts, the slowest replies are short, and spend seven or eight tenths of their time waiting for other prompts.** They do get drafts, with about two tokens a pass. But prefill took some 85% of the time in either arm, so a reply that outlived its burst bore all of it, with drafts or without.
Our traces did not show a speed-up as low as the outside load's. It fell to 1.5 only with slower peers.

**In `trace-peak` the slowest replies are long, and are only a little worse off in every column.** They ran while prefill was heavy on their anchor, with 90 ms of it in a pass against the usual 83.
The trouble there was TTFT, which is about two passes: 300 / 598 / 1,077 against 183 / 413 / 701. With two tokens a pass, each pass has twice the prompts, and takes 146 ms against 93.

## Pacing a burst
If prefill has a share `s` of the time, a reply's TPOT in a burst is its TPOT without prefill divided by `1 - s`, and the burst's last prompt waits in proportion to `1 / s`. The rule lets that prompt wait 1.2 times as long as with no drafts.
Going from 0.85 to 0.75 costs it 13%, and leaves two thirds more time for decoding. So an anchor now works out the share that it would give prefill with no drafts, and takes a little less (`scheduler/first_tokens.rs`).

An anchor with no drafts is not paced, since the rule is measured from its first tokens. It could trade TTFT for TPOT in the same way, so **this gain is bought with the rule's allowance, and is not the drafts' own.**

These are one anchor's third of `exam`. With no drafts it takes 62.8 / 213.6, and TTFT is 4,530 at p99, so the limit is 5,436.

| rule | TPOT | TTFT at p99 | the worse seed's share of its limit | kept |
|---|---|---|---|---|
| as it was | 31.7 / 119.5 | 4,628 | 0.86 | |
| a delay of 15%, from an estimate that counts the replies which drafts have ended early | 31.4 / 87.2 | 5,309 | 0.98 | no: it took `trace-peak`'s third to 1.59 of its limit |
| the same, without those replies | 31.7 / 93.6 | 5,248 | 0.98 | no: 1.40 there |
| the same, with a delay of 20% | 31.4 / 81.9 | 5,566 | 1.03 | no |
| 15%, of the share that steady arrivals leave | 32.3 / 99.3 | 5,038 | 0.93 | yes |
| that, and slowness judged 24 tokens ahead in place of 64 | 32.5 / 94.2 | 5,130 | 0.96 | yes |
| that, with half the least chunk | 32.3 / 91.1 | 5,057 | 0.96 | no: that floor keeps a CPU's chunks as they were |
| a delay of 20%, and a greatest weight of 40 in place of 12 | 31.7 / 81.7 | 5,448 | 1.03 | no |
| urgency that grows faster for young streams, in place of the 24 tokens | 32.5 / 90.5 | 5,014 | 0.93 | no: it cost `peak` 1.3% |

## First tokens beside long prompts
These are `trace-peak`, where the limit on the median TTFT is 275. The rows from the fourth on also have the weights' 24 tokens, and the last three have other changes to drafts from the same day. The fourth has a tail of 1.06.

| rule | TPOT | speed-up at p99 | TTFT | the worse seed's share of the limit at p50 |
|---|---|---|---|---|
| as it was | 71.2 / 82.8 | 1.315 | 300 / 598 / 1,077 | 1.10 |
| paced chunks, and a tail of 1.06 | 72.0 / 81.0 | 1.344 | 289 / 568 / 1,018 | 1.08 |
| paced chunks, a tail of 1.04, and rests in every pass with a prompt that then yields 0.8 as much | 74.0 / 81.2 | 1.341 | 264 / 546 / 989 | 0.96 |
| paced chunks, and a price of time that is 1.3 times as high while passes are too long | 71.9 / 80.0 | 1.360 | 298 / 609 / 1,105 | 1.10 |
| such rests only while passes are too long, and only bursts paced | 72.1 / 83.3 | 1.307 | 275 / 545 / 969 | 1.01 |
| the same, with every backlog paced | 71.8 / 81.6 | 1.334 | 273 / 571 / 1,025 | 1.02 |
| that, with a price of time that is 1.4 times as high, and more streams that may rest | 71.7 / 81.5 | 1.335 | 272 / 581 / 1,035 | 1.01 |
| **that, with neither, but the short remainder of any prompt is finished** | 72.0 / 81.9 | 1.329 | 258 / 498 / 951 | 0.95 |
| the same, and a prompt is not begun at the end of a chunk | 72.0 / 83.4 | 1.305 | 256 / 506 / 940 | 0.95 |

Rests in every pass with a prompt took the median of `exam`'s third from 31.7 to 36.6. In a burst the number of passes is set by prefill, so a rest is a token lost. That is why they wait until passes are 1.35 times as long as with no drafts, and 35 ms longer.
Charging drafts 1.4 times the prefill that they bring also cured TTFT, on one anchor, but cost 8% at p99.

**Pacing outside bursts was later taken out again.** With the other changes merged, it failed the test of first tokens: on one anchor, their p99 was 1,942 ms against a limit of 1,500.
Pacing only bursts gave 1,291, no pacing 1,123, and a delay of 8% everywhere 1,406. The results below still paced every backlog. [The table for the whole work](where-the-time-goes-in-0.5.md) has later runs.

## A nearer tail
Streams count as behind from 1.1 times the typical TPOT. With 1.06, `experts` gained 2% at p99 and `trace-peak` up to 1%, in two seeds, and `peak` nothing.
But `peers_that_rush_short_replies_to_long_prompts_hardly_slow_the_others` failed. These are its slowdowns over 16 seeds, where promise 4 allows 1.2.

| tail | tokens ahead | the other new rules | mean | worst |
|---|---|---|---|---|
| 1.1 | 64 | off | 1.026 | 1.177 |
| 1.1 | 64 | on | 1.040 | 1.170 |
| **1.1** | **24** | **on** | 1.017 | 1.150 |
| 1.06 | 64 | on | 1.076 | 1.194 |
| 1.06 | 24 | on | 1.075 | 1.288 |

So the tail stays at 1.1.

## Results
### Real processes
Five clusters ran side by side on a 32-vCPU AMD EPYC VM, with fresh seeds. Those with no drafts were release 0.4.0 and had five cores each, and the others had seven or eight. The host was busy in the first two rounds.
No reply differed from `draftmesh generate`, and none was refused.

    benchmark/bursts.py mixed 21 > mixed.csv
    draftmesh bench trace --dataset library --replay mixed.csv --rate 23 --streams 2000 --seed 21 --arm no-peers,both
    draftmesh bench trace-peak --seed 21 --arm no-peers,both

| `mixed`, seed | no drafts | 0.4.0 | speed-up at p99 | paced | speed-up at p99 | TTFT with no drafts | TTFT, 0.4.0 | TTFT, paced |
|---|---|---|---|---|---|---|---|---|
| 21 | 55.5 / 104.5 | 29.4 / 80.5 | 1.30 | 29.1 / 81.4 | 1.28 | 152 / 447 / 1,696 | 157 / 426 / 1,718 | 160 / 429 / 1,876 |
| 22 | 57.5 / 160.3 | 29.0 / 106.4 | 1.51 | 27.5 / 73.2 | 2.19 | 138 / 655 / 2,149 | 140 / 616 / 2,050 | 139 / 673 / 2,500 |
| 23 | 51.9 / 126.7 | 25.2 / 70.5 | 1.80 | 24.5 / 62.9 | 2.01 | 120 / 517 / 1,570 | 119 / 482 / 1,620 | 118 / 484 / 1,643 |

**The median speed-up went from 1.51 to 2.01, within the rule on first tokens, but one seed gained nothing and misses the aim of 1.6.** We did not trace that run.

| `trace-peak`, seed | no drafts | the default | speed-up at p99 | TTFT with no drafts | TTFT, the default |
|---|---|---|---|---|---|
| 21 | 95.3 / 108.0 | 75.7 / 84.9 | 1.27 | 221 / 424 / 724 | 280 / 496 / 839 |
| 22 | 94.5 / 113.3 | 74.6 / 84.7 | 1.34 | 223 / 454 / 793 | 286 / 542 / 965 |
| 23 | 94.9 / 113.6 | 75.3 / 84.4 | 1.35 | 201 / 447 / 848 | 274 / 497 / 912 |

**These runs keep the rule, but do not show that bug 1570 is gone.** Their arm with no drafts had only five cores, and its median TTFT was later than the 185 ms of the release's run, which raises the limit.
The default's 274 to 286 ms are no better than the 282 that it took then, on another machine. Release 0.4.0's default did not run beside them.

### Rehearsals that were not tuned to
These have seeds 11, 12 and 13. "Before" is the same build with the new rules off.

| shape | no drafts | before | speed-ups at p99 | after | speed-ups at p99 | the worst TTFT at p99, as a share of its limit |
|---|---|---|---|---|---|---|
| `mixed` | 64.7 / 186.3 | 30.6 / 96.1 | 1.57, 1.97, 2.10 | 31.0 / 71.6 | 1.86, 2.80, 2.88 | 0.91 before, **1.09** after |
| `lookups` | 76.5 / 119.7 | 29.5 / 54.5 | 1.93, 2.41, 2.32 | 29.7 / 52.2 | 2.10, 2.41, 2.39 | 0.90 before, 0.97 after |

**Seed 11 of `mixed` breaks the rule on first tokens, so its 1.86 does not count.** Its TTFT at p99 was 1,640 ms, against 1,363 before and 1,222 with no drafts. Drafts had already made it 12% later, and pacing does not see that delay. The worst of 20 prompts is also a noisy figure.

In the slowest 1% of `mixed`, prefill took 157 ms a token with no drafts, 87 before and 58 after. Decoding took 45, 16 and 16, and verifying 3 to 4. So prefill is still three quarters of their wait, and the rule on first tokens is what stands in the way.

### What was not done
- `peak` does not reach 1.45. In two rehearsals of an earlier form of these rules it gained 1.39 and 1.40. Its anchors were within about 3% of one another in most 5 s windows, so placement has little to give there.
  Its slowest replies were either of 40 to 90 tokens, behind prompts of 300 to 1,500, or long ones at 1.09 times the median.
- The final rules were not compared before and after on `peak`, `experts`, `sibling`, `quiet` or the evening. Promise 4 was compared over 16 seeds on one load only, and otherwise by its tests' own seeds.
- No stream is moved, and the choice of an anchor is unchanged.

## Wrong guesses
- That the slowest replies in a burst have no peer yet. They had as many tokens a pass as the typical reply.
- That a higher price for drafts would shorten passes. Most drafts that are bought are worth far more than their price, and TTFT did not move.
- That the median prompt waited only because passes were long. It was also often split, when it shared a chunk with another, and its remainder then waited for a whole pass.
- That a chunk might pass its usual 0.25 s in an overload, to keep prefill's share. The p99 was then 13% longer than with no drafts.
