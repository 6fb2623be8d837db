# The default beside the other arms

**The question.** The default uses both peers and the anchor's own drafts. It should never be more than 3% behind the best of the other three arms, and `peak` and `experts` should gain 1.45 at p99.

These are rehearsed TPOTs in ms, at p50 / p99, as means over the seeds from 1 up. Each run measures 1,000 streams, or 200 with 12 clients, 400 in `trace` at 5 a second, and 50 in `pilot`.
The build had no [sessions](opening-and-closing.md), and its distant peers still sent [six drafts a pass](late-drafts.md). A rehearsal has no faults, so `failover`, `slow-anchor` and `rush` are missing, and so are `goodput` and the other costs of `all-bad`.

| scenario | seeds | no drafts | own drafts | peers alone | the default | behind the best other arm at p50 | at p99 | chats that one class of peers read |
|---|---|---|---|---|---|---|---|---|
| `peak` | 5 | 46.0 / 47.5 | 36.0 / 37.4 | 31.1 / 34.3 | 31.1 / 34.2 | +0.1% | -0.4% | 97% |
| `sibling` | 5 | 46.0 / 47.5 | 36.0 / 37.4 | 36.0 / 40.5 | 36.0 / 38.0 | 0.0% | +1.4% | 84% |
| `experts` | 5 | 128.5 / 134.9 | 104.8 / 109.8 | 89.4 / 97.7 | 89.8 / 98.2 | +0.4% | +0.6% | 94% |
| `quiet` | 5 | 22.4 / 22.8 | 9.1 / 10.1 | 8.4 / 9.9 | 8.3 / 9.3 | -1.1% | -6.4% | 100% |
| `trace` at 5 a second | 5 | 27.0 / 33.0 | 10.7 / 16.5 | 10.2 / 14.9 | 10.0 / 15.1 | -2.8% | +1.0% | not counted |
| `trace` at 14 a second | 5 | 50.5 / 66.2 | 25.0 / 36.1 | 18.9 / 27.7 | 19.5 / 28.0 | +2.8% | +1.4% | not counted |
| `trace-peak` | 5 | 93.2 / 108.2 | 82.4 / 93.1 | 71.4 / 82.1 | 71.7 / 83.6 | +0.4% | +1.9% | not counted |
| `private` at 10% | 5 | 46.0 / 47.5 | 36.0 / 37.4 | 33.9 / 39.6 | 32.6 / 35.1 | -3.7% | -6.3% | 72% |
| `private` at 2% | 1 | 46.2 / 47.9 | 36.1 / 37.5 | 34.1 / 39.2 | 32.3 / 34.2 | -5.3% | -8.9% | 74% |
| `sparse`, with no faults | 5 | 22.4 / 22.8 | 9.1 / 10.1 | 10.0 / 11.3 | 9.0 / 9.7 | -1.8% | -3.8% | 100% |
| `pilot` | 5 | 21.8 / 21.9 | 7.4 / 8.7 | 11.6 / 14.7 | 7.4 / 8.7 | 0.0% | -0.4% | 32% |
| `all-bad` | 5 | 46.0 / 47.5 | 36.0 / 37.4 | 46.0 / 47.4 | 35.9 / 37.4 | -0.3% | -0.2% | 18% |
| `all-bad`, with 12 clients | 5 | 22.4 / 22.8 | 9.1 / 10.1 | 20.8 / 22.7 | 9.1 / 10.0 | -0.1% | -0.9% | 58% |
| `full-pool` | 1 | 46.2 / 47.9 | 36.1 / 37.5 | 30.3 / 33.0 | 30.4 / 32.7 | +0.3% | -0.9% | 100% |
| `chat` | 1 | 62.4 / 65.1 | 45.0 / 47.5 | 36.7 / 40.7 | 36.8 / 39.7 | +0.3% | -2.6% | not counted |
| `shared` | 1 | 61.7 / 63.8 | 46.2 / 48.0 | 38.3 / 43.3 | 38.4 / 42.8 | +0.1% | -1.1% | 97% |

**The default is within 3% in every row.** The margin is thin with long prompts: over the first four seeds alone, `trace` at 14 a second was 3.0% behind at p50, and `trace-peak` 3.3% at p99.

**`peak` gains 1.39 at p99 and `experts` 1.37, so both miss 1.45.** Their medians gain only 1.48 and 1.43. With four times the peers, as in `full-pool`, `peak`'s load gains 1.46 in one seed. We tried no change for this.

**In `sibling` peers do not earn what they read.** Replies are as fast without them. We logged one anchor's [prediction](when-peers-pay.md#measuring-the-gain), which put their gain at 7 to 10% before any correction.
Measurements took 70 s to bring that under 3% and turn the cap on, and a rehearsal lasts little longer. In a run of 3,043 chats, one class of peers read 30% of them. That is still more than the first 70 s explain, and we did not trace the rest.
