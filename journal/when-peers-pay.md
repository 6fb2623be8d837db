# When peers pay

**The problem.** The default, with both kinds of draft, could be slower than the anchor's own drafts alone. In `sibling` it was 6% behind at p99, while peers read nearly every chat.
With real peers on the anchor's machine it was up to twice as slow. And a pause of 5 s in all peers cost about 50 s of speed-up.

Unless they say otherwise, figures are rehearsed TPOTs in ms, at p50 / p99. "One anchor" means a third of a scenario's clients and peers, with one seed. A difference of 2% at p99 is noise there.

## A ready peer kept the anchor from drafting
The anchor spreads the cost of reading a text over the passes in which it expects to draft. Beside a ready peer it expected as many as it had lately drafted for, among the texts that it had read.
That share began at zero, so no text was worth reading, so the share stayed at zero. Now it also counts the passes that a peer left empty, whether or not the text has been read.

The anchor also discounted its drafts for a stream by up to 65%, since they overtake the peer. That is right beside a good peer, and too much beside a slow one. The discount now grows with the square of the peer's tokens.

| `sibling` on one anchor, with no cap | TPOT | the anchor's accepted tokens a pass |
|---|---|---|
| as it was | 35.75 / 39.29 | 0.05 |
| counting empty passes | 36.37 / 38.63 | 0.36 |
| that, and the new discount | 35.87 / 37.15 | 0.81 |

Own drafts alone take 36.0 / 37.4 on three anchors. With no discount at all `sibling` did about as well, but four streams with good peers on a CPU's costs went from 18.2 to 19.4 at p50.
Tighter weights for the tail did nothing by themselves (36.05 / 39.77). Nor did drafting less where a peer has already offered a token.
Charging the draft model in full for catching up with a text gained under 1% for those four streams, and took `sibling` from 37.7 to 38.5 at p99 over four seeds, so we took it back.

## Measuring the gain
We considered turning peers off now and then, and comparing. That needs no model, but at the peak each such turn costs every stream its peer, and a turn with peers shows them every running chat.
So the anchor predicts both speed-ups from a rough model, and corrects each by what it measures in whichever state it is in. It rests its peers only when that says that they gain too little, and the rest is then the experiment.

A shared memory bus is invisible to that comparison, because the cost model simply learns longer passes. So the latest passes beside working peers are also compared with the latest beside none.
A machine that has slowed for another reason looks the same, but the rest shows that within about a dozen passes.

| what failed | how it showed | change |
|---|---|---|
| One threshold, and a prediction that was not smoothed. | In `sibling` the cap came and went every few seconds, and peers still read 99% of the chats. | Measured peers must promise 6% to lift it. |
| Corrections for each power of two of streams. | 133 streams kept crossing 128, into a range with no measurements. | The ranges overlap. |
| Measuring while clients were being added. | The limits hold back all drafts in a growing batch, so `peak` seemed to lose 30% by its peers. | Only a steady load counts. |
| Correcting only the state that had been measured. | With one stream the model is 9% too low in both states, so peers seemed to gain 12% where they gained 1%. | Each state's error is assumed of the other. |
| Capping at once. | In `trace-peak` the first burst of prompts and the newcomers' low ratings predicted 2.5%, and capped peers could not improve them. It took 78.2 / 89.7, against 71.6 / 80.6 for peers alone. | A small gain has 200 passes to grow, and unmeasured peers need only 3%. That gave 75.0 / 89.2. |
| Leaving out the draft model's own prefill. | With long prompts the anchor alone looked nearly as good as its peers. | The model charges for it, which gave 70.4 / 80.8. |

This replaced the rule that gave peers to only 12 streams while the anchor drafted more cheaply than it could handle a job.

## The arms afterwards
These are means over the seeds, on three anchors. A figure in brackets is from an earlier build of this work, with seeds 1 and 2. The other scenarios were not rehearsed on the last build.

| scenario | seeds | own drafts | peers alone | both | chats read, by the class of peers that read most |
|---|---|---|---|---|---|
| `sibling` | 5 | 35.98 / 37.48 | (36.18 / 40.36) | 36.02 / 37.84 | 81% |
| `quiet` | 5 | (9.11 / 9.96) | 8.40 / 9.95 | 8.31 / 9.28 | 100% |
| `trace` at 14 a second | 3 | (24.39 / 38.18) | 18.88 / 28.91 | 19.64 / 29.41 | not counted |
| `peak` | 2 | (36.00 / 37.41) | (31.17 / 34.25) | 31.28 / 34.28 | 97% |
| `experts` | 2 | (104.9 / 110.0) | (89.8 / 97.4) | 89.8 / 97.4 | 95% |
| `trace-peak` | 2 | (80.8 / 89.0) | (71.6 / 80.6, one seed) | 70.7 / 82.1 | not counted |
| `private` at 10% | 2 | (36.01 / 37.53) | (33.82 / 40.06) | 33.17 / 36.09 | 71% |
| `sparse`, with no faults | 2 | (9.11 / 9.96) | (9.99 / 11.53) | 8.96 / 9.74 | 100% |
| `pilot` | 2 | (7.42 / 8.70) | (11.60 / 14.68) | 7.38 / 8.56 | 16% |

Two things are still wrong. In `trace` the default is 4% behind peers alone at p50. And in `sibling` the prediction stays near 3% although the true gain is nothing, so most chats are still read.
The shares of chats include the first seconds of each run, before the cap is on.

## Real peers on the anchor's machine
SmolLM2-1.7B served four clients on 8 cores of a 32-core AMD EPYC (family 25, AVX2), beside six peers of four threads each. The drafters were the base 135M and 360M-Instruct. Each figure is one short trial.

The anchor measured its passes as 1.6 and 2.1 times as long beside its peers, on two machines, and rested them both times. So the shared machine is by itself enough to explain the slowdown.
On the second machine the default took 38.4 / 44.6 ms a token, and own drafts alone 36.3 / 43.4. The default had been about 1.5 times slower before. It gained only 1.11 tokens a pass against 1.49, and we have not found why.
One stream was not timed.

## A pause of all peers
The anchor gave each silent peer's stream to an idle one, which was silent too, until it had doubted or quarantined the whole pool. After 3 s it hung up on them all, and they came back as newcomers that had read chats for nothing.
Now silence that all peers share is blamed on none, and their connections are kept. A signed ticket for reconnecting would also cover a break in the network, in which the terminals hang up themselves. It needs a new message to peers, and was not built.

One anchor of the stand-in, with 133 clients and 400 simulated peers on real sockets, was accepting 1.5 draft tokens for each decoded one when its fleet was paused for 5 s. It was back at 0.8 after 7 s, at 1.1 after 15 s and at 1.3 after 33 s.
That adds up to about 16 s of lost speed-up, the pause included, where the aim was 10. Quarantined peers rose only from 42 to 61. But 138 peers were being probed just after the pause, so some probably did reconnect. That was not traced.

## A promise that luck had kept
Prompt lookup changed the passes of a test of promise 4, and one reply in it then took 1.208 times as long as with no drafts. No token that was looked up was in the failing wave.
Three costly drafts had clearly overrun, and the next five, spread over three passes, hid in the noise. We first guessed that slack was lent against passes that later grew shorter, but mending that changed nothing.
Now, for four passes after a clear overrun, any delay is taken from the streams' reserve. The test is unchanged.
