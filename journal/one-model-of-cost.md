# One model of cost

## The problem
Eight rules reacted to the time of a pass. Four of them clipped or rescaled the cost model's fit, two decided whom to blame, and two corrected the estimate of what peers gain.
With 15% of noise in the times of passes, some rehearsals of the evening lost their peers' gain for good ([bug 1408](bugs/bug-1408-noise-costs-the-peers-gain.md)), and a machine that drifted made drafts seem 1.7 times as dear ([bug 1581](bugs/bug-1581-some-drift-is-put-down-to-drafts.md)).

Every seed and every anchor also shared one sequence of noise, so a sweep over seeds tried only one noisy machine. Each now has its own, and a rehearsed machine can drift.

Unless they say otherwise, the figures below are rehearsed TPOTs in ms. "One anchor" is a third of the evening, with 32 streams and 100 measured replies.

## The machine's speed
A pass takes the fit's time, multiplied by one factor for the machine's speed. We considered three ways to estimate that factor.

| option | outcome |
|---|---|
| From passes with no drafts | Not built. A busy anchor has almost none, and forcing them would cost the gain that we wanted to keep. |
| A running mean of the errors, with a fixed rate | This was `follow_drift`. A rate that follows real drift also takes the fit's own errors for drift. By calculation it also discards most of what slow changes of load say about the price of context. |
| A random walk, estimated together with the fit | Chosen. The drift is one more term of the regression, which is allowed to move between passes. |

The size of the walk's step follows the evidence. While errors fall on both sides, the step is a hundredth of a pass's noise, and the model is an ordinary regression.
While they keep to one side, the step grows, and the fit learns only from how each pass differs from its neighbours. So drift cannot be put down to drafts, however the two are correlated.

| one anchor, with 15% of noise and a speed that wanders by 30%, 8 seeds | p50 | p99 | right drafts for a stream in a pass |
|---|---|---|---|
| the step is never raised | 277.3 | 313.8 | 0.85 |
| it is raised by 0.5 for each unit of bias | 269.7 | 309.8 | 0.88 |
| by 1.0 | 271.4 | 314.2 | 0.91 |

We took 0.7, since at 0.5 a fit that was far too low mended too slowly for its test. The old rules gave 277.9, 320.9 and 0.78 over 16 seeds, which include those 8.

## The bends were held too firmly
A log of every pass showed the new factor rising to 1.4 on a machine that did not drift. The ridge kept the fit nearly straight, and a mixture's curve is far from that. The factor took up the difference.

| the ridge on each bend, in passes; one anchor with noise and no cap on chats, 6 seeds | p99 | right drafts |
|---|---|---|
| 2, as it was | 292.9 | 0.83 |
| 0.2 | 290.7 | 0.87 |
| 0.05 | 289.4 | 0.87 |

With a weak ridge on every bend, a lone stream's first draft token was sometimes priced at 22 ms where it cost 17.5. It then did not fit in the stream's reserve for 32 tokens. So the first bend keeps its weight of 2, the second has 1, and the others have 0.5.

## The lasting loss had another cause
We expected all that to cure bug 1408, but two seeds of twelve still took 327 and 329 ms. The one that we traced had concluded during its first minutes that peers made its passes 1.15 times as long, and had rested them.
That measurement had a cost model of its own, which stopped learning 24 passes after the peers did. The verdict then stood until the next trial of peers, 1,600 chats later.

The measurement now uses the one cost model, so an error that came from a poor early fit mends with the fit. The difference must also exceed three times the machine's usual drift, together with its noise.
A difference that is only just clear counts for little, since it is looked for ten times a second. Peers on an anchor's own machine have lengthened its passes 1.6 to 2.1 times, which is far beyond that.

## What a real anchor's log showed
We logged 3,479 passes of SmolLM2-135M on three threads of a crowded Zen 4, with 3 to 12 clients. The first 2,000 are in the tests. The machine became twice as fast during the first ten passes, while the first contexts grew.
Replayed with no calibration, the old model and the new one both gave context a negative price. They then expected eight streams to take no time at all, and the new one did so for 1,300 passes. Made-up timings had never shown that. The price of context is now never negative.

| replay, after 300 passes | median error | error at p90 | what 8 drafts add to 8 streams' pass, from p1 to p99 |
|---|---|---|---|
| the old rules | 0.169 | 0.64 | not finite |
| one factor for speed | 0.167 | 0.61 | not finite |
| and no negative price | 0.132 | 0.37 | 24 to 49% |
| the same, with 15% more noise | 0.156 | 0.41 | 24 to 49% |
| the same, up to 50% slower wherever passes have more drafts | 0.130 | 0.36 | 23 to 48% |

An error is the logarithm of a pass's time over what was expected.

## Results
The aim was that in the whole evening, with 15% of noise, the worst p99 of 24 fresh seeds is at most 1.04 times a steady machine's. **It was missed.**

| build | seeds | mean p99, steady | worst, steady | mean p99, noisy | worst, noisy | that over the steady mean |
|---|---|---|---|---|---|---|
| the old rules | 101 to 124 | not run | not run | 298.8 | 317.7 | 1.087, by the next row's mean |
| one model | 101 to 124 | 292.3 | 299.4 | 294.4 | 306.4 | 1.048 |
| all of this page, and other changes to drafts and placement | 201 to 224 | 287.6 | 291.3 | 290.3 | 315.7 | 1.098 |

In the last row, seed 203 took 316 ms, and the next worst took 299. We did not trace that seed. Noise now adds about 1% to the mean, and seeds differ by more than that on a steady machine.

## Which rules are left
| rule | now |
|---|---|
| `follow_drift` | Gone. |
| `follow_change_of_speed` and `believed` | One treatment of outliers, in `cost/surprise.rs`. A jump changes the factor and leaves the fit alone. |
| `wary_passes` | Gone. Where drafts suddenly cost ten times more, 1 wave of 320 passed promise 4's limit without it, and 3 with it. |
| the second model in `interference.rs` | Gone. |
| `timed_batches` | Kept. Without it, a reply in a batch far larger than any before took 1.206 times as long. |
| `doubt_dear_drafts` | Kept. It is a prior, and does not look at any pass's time. Without it, a wrong price that stops all drafts is never corrected. |
| the corrections in `peers_gain.rs` | Kept. They correct a model of the scheduler, and not of passes. |

## What failed
- **Making a long pass say less about the drift by shrinking its regressor.** The fit and the factor then no longer cancelled, and seven slow passes made the model predict 15% *less*. A long pass now has less weight as a whole.
- **Leaving the drift out of outliers' rows.** The fit rose and the factor fell to make up for it. With costly drafts, 9 waves of 80 then broke promise 4, and one took 5.5 times as long. That was an early version, and [the same change was made later](#outliers-are-not-drift).

## Outliers are not drift
With the other changes merged, a test of costly drafts failed at 1.28, and over 8 seeds of 100 reached 1.4 to 1.5. One slow pass of a new size had raised the factor for the machine's speed from 1.07 to 7.4.
Drafts that cost ten times too much then looked ordinary. Leaving the drift out of only such passes' rows still left five seeds over 1.2. Leaving it out of every outlier's row left none, and the worst was 1.09.

Pacing prefill outside bursts had made that worse, and was removed for another reason. We then ran ten cases of costly drafts and of machines that slow three or five times, over 80 fresh seeds each.
With the drift in outliers' rows, one wave of 800 passed the limit, at 1.204. Without it none did, and the worst was 1.15.

## A token's price by its context
A prompt's token or a draft token now pays for each cached token that it sees beyond the first 1,024 ([bug 1770](bugs/bug-1770-a-token-has-one-price-at-any-position.md)). Ordinary chats have no such term, so their fit is as it was, and it cannot be confused with their drafts.
Until a pass has shown that price, it is taken to be what a decoded token pays for a cached one, which is an upper bound.

The scheduler turns the price into a weight, in tokens of an ordinary prompt, and adds the weight of scoring an echo ([bug 1771](bugs/bug-1771-echo-is-admitted-as-plain-prefill.md)). Chunks, accounts' shares and the backlog that an anchor reports are all counted in those tokens.
So admission and placement see the true work, and no message has changed. For the comparison of anchors' speeds, each anchor leaves scoring and far attention out of the times that it reports.

The first version passed its tests, and then prefilled a real document at one token a pass. On that anchor an ordinary token was nearly free, so a deep one weighed thousands, and the limits on a pass's tokens were applied to the weighted count. Those limits now count real tokens.

Two prices are still rough. The ledger learns of a prompt's depth only from its anchor's next report. And an account's share is charged at the depth where its prompt begins, so a long new document is undercharged.

## What peers gain
In `sibling` the outlook predicted that peers would add 9%, where they add nothing ([bug 1420](bugs/bug-1420-the-cap-on-chats-comes-on-late.md)). We compared its supply of tokens with what streams accepted.

| peers, with no draft model unless noted | predicted tokens a pass | accepted |
|---|---|---|
| `sibling` | 1.15 | 0.59 |
| `peak` | 1.74 | 1.21 |
| `peak`'s peers for 10 streams, beside a draft model | 2.50 | 1.78 |

The outlook now takes 0.7 of the prediction, and puts the gain in `sibling` at 1%. The rehearsals of `peak`, `trace-peak` and ten streams did not change at all, over six seeds each.
Letting measurements outweigh the outlook three times as soon added little: peers read 25% of a short run's chats, against 28%. Charging more for verifying a thin supply lowered `peak`'s prediction as much as `sibling`'s.
