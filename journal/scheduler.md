# One scheduler

**The problem.** Version 0.1 had eight separate limits on a pass's drafts, four rules for prefill and seven for moving
peers. Each had been added for one case at `peak`. On real traffic its p99 speed-up was 1.09, prefill starved, and twelve
hostile peers could stop all drafting ([attacks.md](attacks.md)).

Figures are speed-ups at p50 / p99. Those here are rehearsed, as means of three or four seeds, and one mean's noise is
about 0.01 at p50 and 0.01 to 0.05 at p99. Real runs are in [results.md](results.md), and are
lower by up to 0.15: a rehearsal has no jitter, no mirroring, and no cost for messages.

## What replaced them
Each stream has one weight: `lag^6 * sqrt(64 / (tokens + 64))`, where `lag` is the TPOT that it would have, against the
anchor's mean, if it ended 64 tokens from now. Everything is bought with that weight, at prices from the measured cost model.

| decision | rule | what it replaced |
|---|---|---|
| a draft token | its chance times its stream's weight must exceed its seconds times the pass's weighted rate | `THRIFT`, `HURDLE`, `draft_ms`, `LEAST_DRAFTS`, the table of pass shapes |
| a chunk of prefill | the geometric mean of the backlog and the rest of the pass | `prompt_tokens`, `recovery_ms`, `CLOSE_RUN`, the outage rule |
| whose prompt | moved streams; then a virtual clock for each caller, and earliest deadline | shortest first with ageing |
| a job, a window, a team, taking a peer | the weighted speed-up that it adds, less the cost of its messages ([windows.md](windows.md)) | `crew`, `crew_seats`, and five ratios for taking and replacing peers |
| hard limits | each stream's slack; one cap on net waste | two tolerances, three loans, `cover` |

| | 0.1, real | first try | as chosen |
|---|---|---|---|
| `peak` | 1.45 / 1.38 | 1.45 / 1.37 | 1.47 / 1.38 |
| `full-pool` | 1.55 / 1.41 | 1.56 / 1.49 | 1.58 / 1.50 |
| `quiet` | 2.60 / 1.86 | 2.59 / 2.28 | 2.67 / 2.30 |
| `trace`, 5 a second | 2.43 / 1.09 | 2.62 / 2.22 | 2.72 / 2.24 |
| `trace`, 14 a second | 2.63 / 1.28 | 2.66 / 2.31 | 2.84 / 2.29 |
| `trace-peak` | first token after 8.6 s | 1.29 / 1.29 | 1.24 / 1.19 |
| peers 75 ms away | 1.00 / 0.99 | 1.39 / 1.31 | 1.41 / 1.30 |
| peers a quarter as fast | 1.25 / 1.05 | 1.29 / 1.25 | 1.37 / 1.30 |
| `peak`, an anchor three times slower | | 1.51 / 1.44 | |

The first try had no tuning at all. "As chosen" pools runs made while the last two constants were being settled.

## How much the constants matter
Sixteen were moved both ways, most by a factor of two, on five scenarios. Only these moved any figure by more than 0.06:

| change | effect |
|---|---|
| no fairness | `peak` 1.58 / 1.13 |
| weights that ignore a reply's length; or fall in proportion to it | `peak` 1.42 / 1.33; 1.42 / 1.30 |
| the price of a message, from 6 to 0.7 microseconds | slow peers 1.27 / 1.21 to 1.38 / 1.32; `quiet` 2.54 to 2.65 |
| the ceiling on a peer's yield, halved | `trace` at 14 a second 2.76 to 2.56 at p50 |
| doubting a peer on 5.5 nats and not 7.7 | `trace` 0.05 to 0.07 lower at p50; see [peer-worth.md](peer-worth.md) for why it is 6 |

There are fewer rules than before, but not fewer constants: 99 against 81, leaving out the KV cache's. Most are bounds on work, time-outs and
the priors of estimators. The price of a message was chosen from those runs, and not measured. It is 1.5 microseconds, at which an anchor
with slow peers handles 22,000 messages a second.

## Prefill
A fixed 768 tokens a pass starves when drafts make passes fewer. The chunk now grows with the backlog and with the rest of the
pass, so it needs no figure in tokens or milliseconds, and suits a CPU model as well as the stand-in. Halving or doubling the
product under the root moved no speed-up beyond the noise. At `trace-peak`, 0.6 of it took the p99 of TTFT from 1,340 to 1,560 ms.

Gathering all prefill on one anchor was not built. With mirrored caches it is now possible, and is the next thing to try for
the p99 of `trace`, whose slowest streams share their passes with a long prompt.

## What the slack limit costs
A pass may use a tenth of its poorest stream's slack, since drafts may prove ten times dearer than expected. With the limit
lifted, `peak` gives 1.49 / 1.39 and `trace-peak` 1.34 / 1.26, but the latter's median TTFT is then 1.65 times the no-peer arm's.
I expected a quarter in place of a tenth to matter. It gave 0.005. With a tenth of all chats private, the others get 1.27 and the
private ones 0.91: a stream that no peer may help still sets the limit for its anchor, at 1.14 times the no-peer time.

## The anchor's own drafter
It now grows trees, by the same weights, and adds at most 30 ms to a pass so as to keep the rule on first tokens. Beside peers it
goes on from the leaves of their trees. These were rehearsed on two seeds, before that limit, without which it broke the rule at `peak`:

| | own drafter | mesh | both |
|---|---|---|---|
| `peak` | 1.32 / 1.30 | 1.47 / 1.38 | 1.38 / 1.33 |
| `quiet` | 2.53 / 2.36 | 2.67 / 2.30 | 2.70 / 2.48 |
| `trace`, 5 a second | 2.66 / 2.20 | 2.72 / 2.24 | 2.82 / 2.18 |
| `trace`, 14 a second | 2.18 / 1.88 | 2.84 / 2.29 | 2.52 / 1.89 |

Both together are best only when quiet. Under load the own drafter must still prefill every prompt and attend to every context,
whether or not it has anything to add.

## Wrong guesses
- That the p99 at `peak` was short replies. It is replies of 300 to 800 tokens, and doubling the fairness exponent does not move it.
- That valuing a draft token at 0.85 of its chance still helped. It was slightly worse, and is gone.
- That a team's slow hand-overs could be cured by choosing the member that would be ready soonest, by the rest of its step and the
  path that it shares. Four weightings changed nothing: `quiet` 2.65 to 2.67 against 2.67.
