# Teams of real peers

**The problem.** With SmolLM2-1.7B on 8 cores and one stream, a peer's draft was on offer in only 56% of passes, and six peers added nothing to one.

## The ceiling
These are speed-ups over no drafts, from 4,096 recorded positions and the times of passes on a Zen 3. A pass of one stream took 22.5 ms for one token, 29.0 for eight and 47.1 for sixteen.
The first two rows suppose that a free chain of drafts is ready for every pass. The others suppose 40 peers that draft at real speeds and whose messages are free. They come from a simpler model than a rehearsal, in which the choices after the fourth were extrapolated.

| | 1 stream | 4 streams |
|---|---|---|
| a free chain from the 135M | 2.07 | 1.58 |
| a free chain from the 360M | 2.39 | 1.64 |
| 40 peers with the 135M, and 4 choices in a step | 1.89 | |
| the same, with 16 choices | 2.06 | |

So the aims of 2.0 at one stream and 1.5 at four are both just under the ceiling.

## The question for a cluster
Peers on the anchor's own machine slow its passes. So what do teams gain when their members are on other machines, and what does each of their messages cost the anchor?
The smallest cluster that answers it has a machine of 8 cores for each load's anchor, and one of 4 cores for each of their peers.

## Why six peers added nothing
We logged every pass and job, in replays of the recorded drafts and on real peers. A team did form, and it used the 135M.

| cause | how it showed |
|---|---|
| A step had four choices. The target's token is none of the 135M's first four at 14% of positions, which is 38% of its misses. | Even 40 peers with free messages had a draft on offer in only 69% of passes. Eight choices cover 91% of positions, and sixteen 95%. |
| Confidences were too sharp. The 135M claimed 84% for first choices that were right 63% of the time, so its later choices looked negligible and were dropped. | Six peers had a draft on offer in 64% of passes. |
| A member reported every step, and was moved after many of them. | Six peers exchanged 30 messages in a pass. At 0.13 ms each they gave 1.52, where free messages gave 1.73 and one peer 1.61. |
| A second member seemed to add nothing, because the formula gave a team of two less than one peer alone. | At four streams, real peers were in a team in under a tenth of the passes. |
| A reply of one token used up the trial of every waiting newcomer, which then had to sit out several chats. | The benchmark times its prefill with such replies. So only two or three of eight real peers ever drafted in a short trial. |
| The benchmark used the same secrets for each trial, so each new ledger seemed to follow a lost one. | From the second trial on, the gateway refused the ledger, or else every second turn was private. |

A proven peer's prefill was no cause at one stream. It ended before the anchor's in the replies that we looked at.

## What each change gains
These are replays of the 135M and the 360M against the 1.7B, with the times of passes and steps from a Zen 3, and 0.13 ms for each message. That price is the earlier estimate of
[0.4 ms for a lone peer's three messages](predicting.md). Each figure is one seed with 24 to 60 replies, and repeats differ by about 0.03. Each row has the changes above it.

| change | load | speed-up before | after |
|---|---|---|---|
| Confidences are a softmax with a scale of 0.88, and the tokens beyond the sixteenth together count 15 times as much as it does. Claims then match outcomes within about 0.03. Own drafts alone rise from 1.52 to 1.57. | 1 stream, 6 peers | 1.52 | 1.56 |
| The likely leaves are dealt out once a pass, and members hold their steps. With four choices this gives 1.67, and with one branch for each member 1.70. | 1 stream, 6 peers | 1.56 | 1.75 |
| A member fits its last step to a deadline and sends one draft, so it is free when the next branches come. The anchor moves that deadline until about one draft in ten is late. | 1 stream, 16 peers | 1.72 | 1.81 |
| The anchor's own drafts count for a quarter beside such a team, which rests while they are made. | 1 stream, 16 peers, own drafts too | 1.73 | 1.82 |
| A drafter that has about four steps in a pass is judged by its accuracy alone, so the 360M is chosen at four streams. | 4 streams, 6 peers, own drafts too | 1.40 | 1.44 |

With all of them, these are the means of three seeds.

| streams | own drafts | with 1 peer | with 6 | with 24 | passes with a peer's draft on offer |
|---|---|---|---|---|---|
| 1 | 1.56 | 1.60 | 1.76 | 1.78 | 81% |
| 4 | 1.19 | | 1.43 | 1.41 | 81% |

## Real peers
An enlarged 360M ran on VMs with only AVX2, in development builds, with eight peers on other machines. With no drafts it took 34 ms a token at one stream, and 50 at four. The peers gave 2.01 and 1.58 at one stream, and 1.33 and 1.15 at four. **So neither aim was reliably met.**

| streams | round | peers on a stream | passes with a peer's draft on offer | passes that verified a draft |
|---|---|---|---|---|
| 1 | 1 | 4.5 | 75% | 76% |
| 1 | 2 | 6.1 | 80% | 82% |
| 4 | 1 | 1.6 | 72% | 55% |
| 4 | 2 | 1.7 | 82% | 36% |

- The earlier programs, with the first round's requests at one stream, had a peer's draft on offer in 64% of passes. They made 1.94 tokens a pass, where these made 2.20.
- The machines were too noisy to price a message. A pass of one token took 33 ms with no peers, and beside a team 29 ms in one round and 45 in the other. We could not tell drift from the team's own cost.
- At four streams the limit was no longer the peers. The fitted break-even chance swung between 0 and 0.9, so many drafts were not verified, and in each round the cap on chats took the peers away for a time. The fit was not traced.
- The anchor's own drafts were as unsteady. With no peers they were in only 57 to 61% of one stream's passes.
- The true 1.7B was not timed with real peers, and no real peer chose between two drafters.

## Where the rest goes
- **Nine passes in ten cannot be had with the 135M.** A pass ends at the first token that it did not verify, so its last token is nearly always a hard one. Forty peers with sixteen choices have a draft on offer in 85% of passes.
- **Depth is short.** A member has time for three or four wide steps in a pass, and a pass takes two or three tokens. Steps that took 0.7 as long would add 5%.
- **Messages take about 4% of a replayed pass**, and they are why a team stops growing at about five.

## What failed, or was not built
- **Sixteen choices from every peer.** In the rehearsal of peers that adapt, the honest streams were then 7% slower at p99, where 5% is allowed. Its liars also send sixteen, so only a team's members now have more than four taken. That did not cure it, so the choices were not the cause. The figures above are from before that change.
- **Beginning trials only after a reply's first token.** This was the cause, with that rehearsal's seed, although two other seeds showed no difference. We did not find how, and took it back.
  The real runs above had it. The benchmark's one-token replies are now private instead, but a patron's very short reply still uses up a newcomer's trial.
- **Larger teams.** Halving the price of a message gained nothing at one stream, and lost up to 4% at four.
- **Letting the member find its own deadline.** It learns of a pass's end only after the anchor's own drafts, so it never saw that it was late.
- **The search's details.** The width of a step, the discount for depth and the rule for dealing each moved the result by less than the noise.
- **A trimmed output layer** was not built. The first 16,384 tokens would save 14% of the 135M's bytes, but 4.6% of 27,000 tokens of replies lie beyond them. The two about cancel.
- **Cheaper further leaves** were not tried, and a lone peer still extends four at most. Eight made it slower.
- **The stand-in's `peak` and `experts`** did not move. Their drafters have four choices and their messages are cheap. Four changes to a lone peer's search or forecast each moved the p99 of `peak` by about 1% or less.
