# What a peer is worth

**The problem.** Version 0.1 judged a peer by its accuracy and by its speed in one probe, and kept that judgement for
the whole of a job. Peers that drafted only the token that the running pass was making were perfectly accurate, and of
no use. [attacks.md](attacks.md) records what each attack did to that version. Every attack exploited one of four
weaknesses.

**1. Worth was not delivery.** A peer is now credited with right tokens that were in the tree when their pass was planned. In a team it is
charged the time for which it held a place *of the true text*, since a peer that knows the answers could otherwise stall only there. Its worth is
a formula of speed and accuracy, times what it has delivered against that formula, and is worked out again for every pass. Errors in tokens that
came in time have a CUSUM test of their own, so right tokens that are of no use cannot hide them. Each peer that drafts alone has its own tree, so
none can block another's.

**2. Reconnecting was free.** Debts could not be tied to an address or a token, since a branch shares both. So newcomers answer for each other.
They are tried beside a stream's other peers, on a share of the chats equal to their share of the pool, and all on the same chats. What one reads
between its trial and an early failure comes out of that share, and the more fail early, the longer trials get.

**3. The probe revealed its answers.** Fresh texts would cost a CPU anchor seconds each. Instead the anchor keeps its top 40 logits along one fixed
text, and each probe draws its answers with a fresh key. The text goes on as written, and a peer is asked only where the answer differs from it.

**4. Work grew with connections.** Idle peers are in ordered indexes, and a round of assignment weighs at most 64 changes. A socket is read quickly
only for steps that were ordered.

Rehearsed with `scripts/attacks`, one seed, in ms a token at `peak`. The honest pool alone gives 30.6 / 35.1, and no peers 45.2 / 47.9.

| added to the honest pool | | chats read |
|---|---|---|
| 150 that draft only the running pass's token | 30.6 / 35.2 | 20% |
| 150 deep liars | 30.8 / 35.4 | |
| 150 that serve 12 tokens, lie, and reconnect | 31.5 / 36.3 | |
| 100 that pass the probe, read a chat, and reconnect | 30.5 / 34.9 | 4% |
| 100 that replay probes | 30.7 / 35.0 | none |
| 3,000 that pass the probe and do nothing | 30.7 / 34.6 | |
| 150 that are perfect for three streams in four | **34.6 / 39.3** | |

## The attack that still worked
Perfect peers get the new streams, and each fourth stream then spent a dozen passes finding out. By then it had no slack, and that held back
everyone's drafts. The test for a shortfall took runs of accepted tokens to be geometric, which lets even a perfect peer have an empty pass a quarter
of the time. Over three seeds, as speed-ups, where the honest pool alone gives 1.47 / 1.38:

| | with those 150 |
|---|---|
| as it was | 1.34 / 1.23 |
| an empty pass counts for more, the more accurate the peer | 1.41 / 1.31 |
| and a stream looks for another peer on 5.5 nats, not 7.5 | 1.44 / 1.36 |
| forgiving strikes four times more slowly | no change |

The threshold is 6, since doubting sooner also costs honest pools up to 0.01.

**A trap.** A peer that drafts beside a team cannot keep up with a text that the team sets the pace of. Judged by delivery there, every honest
newcomer would fail. Only the job that a stream depends on is judged so; the others are judged by accuracy and by answering at all.

## An independent attack
Someone who had not written the scheduler attacked it with the source open. They found no panic, no text shown beyond a clearance, and
nothing past promise 4: the worst was 1.13 times the no-peer time. They did find four ways to take more than a hostile quarter of the pool should.
All are in `benchmark/attacks/`. Rehearsed, one seed, in ms a token; the honest pool gives 10.7 / 12.5 at 48 clients and 31.1 / 34.6 at 400.

| attack | as found | now | |
|---|---|---|---|
| `understater`: true tokens at confidence 0, holding a team's places | 12.0 / 17.1; 33.3 / 40.6 | 3.2 / 13.1; 23.7 / 28.1 | a first choice is taken to claim at least 0.25, so its calibration can rise |
| `probe-hog`: 3,000 distant peers that join first | 24.3 / 25.7 | 10.7 / 12.7 | a slow probe no longer takes one of the 96 places |
| `dawdler`: perfect drafts that start late | 10.4 / 26.2; 30.7 / 41.5 | 8.5 / **13.9**; 30.6 / **41.2** | **open.** Idle peers are now ranked by how soon they start, which is not enough at the peak |
| 12 `reader`s beside 300 `too-slow` peers | 16% of chats read | **20%**, where 2.6% is twice their share | **open.** Peers too slow for a trial enlarge the share that the others get whole |

The likely cures are to count a job that ends before its first draft against delivery, and to give each newcomer an allowance of its own.
The lab's hostile peers know a chat by its system prompt, so several act honestly on `trace`, which has none.
