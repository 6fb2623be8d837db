# An independent check of the new scheduler

An independent check tested the changes since 361a8b04 to the scheduler, its model of cost, placement and the CPU kernels. It began at 5a9cd0f1 (A), and went on at 3cfc37e1 (B) and 9f8458f1 (C).
B ran as a release build, and C as an optimised development build, which checks for overflow. The load average was 40 to 130 on 32 cores, so no real speed was judged.

**No reply was wrong and nothing was lost. But at C the model of cost can run away. That starved prompts in rehearsals (bug 2175), and is the likely cause of two anchors' panics (bug 2176).**

## The finds

| bug | what happened | at C |
|---|---|---|
| 2176 | An anchor panicked in two of four runs with random faults. | open |
| 2175 | The price of a prompt's token grew up to a thousandfold, and first tokens waited for up to 690 s. | open |
| 2170 | On a very noisy machine, drafts that turn costly can make a short reply 1.3 times as slow. | open, and older than these changes |
| 2171 | Beside a noisy mixture, lying peers made the slowest replies up to 1.28 times as slow at A, and 1.53 at 361a8b04. | not traced, and not seen in 16 seeds |
| 2172 | At B an idle cluster gave 400 to `echo` with four choices of 1,100 tokens, or eight of 377. Release 0.4.0 answered 16 choices of 377 in 12 s. | fixed, by a reading of the code |
| 2173 | At B, after one pass had overrun, pacing rounded a chunk down to no tokens, and prompts waited. A test of promise 4 failed with 26 of 128 fresh seeds, by up to 1.5. | fixed: none of 128 fail |
| 2174 | At B, a chunk's remainder was counted in weighed tokens and subtracted from real ones. That panicked in a development build. | fixed |

### Bug 2176: two panics
Both came from an outside checker's runs with the stand-in, while the machine was at its busiest. Neither was repeated, and the estimates were not recorded.

- `PrefillQueue::reprice` multiplies a `Duration` by the ratio of two prices, and the result was too large or not a number. That ends a release build too.
- `Engine::load` overflowed as it added up the prefill that was left. A release build would report a wrong backlog instead.

Both need an absurd price, so bug 2175 is the likely cause.

### Bug 2175: the model of cost runs away
To repeat it, take `busy_mixture(0.15, seed)` of `rehearsals.rs`, with 12 clients, the default prompts and 200 replies of 32 tokens. Seeds 9101 to 9148 ran once with no peers, and once with 24 `debtor` peers and the same arrivals.
A prompt's token costs 2.7 ms. In 10 of the 96 runs its price passed 5 ms, and in five it reached 0.5 to 2.7 s. Chunks shrank with it, so first tokens waited for minutes.
It needs no peers: seeds 9122, 9125 and 9136 show it without them. With peers and seed 9108, the p99 of TPOT was 3.8 times that with none, and one pass took 8 s.

One trace, of seed 9122, suggests this cause:

1. The prior for attention is taken from the term for context, which is mostly noise in a small batch. It stood at 1.4 to 4.3 s for 100,000 pairs, where the truth was 0.
2. So a deep prompt is priced far too high. A pass's weight falls with the square of its expected time, so such a pass hardly corrects the price.
3. The other terms then swing, and errors are taken for jumps in the machine's speed. Those have no bound, and together reached a factor of 109.

No experiment has confirmed that. Nor were first tokens measured at 361a8b04, so it is not known how much of this is new.

### A wrong guess
Bug 2170 was first put down to the removal of `wary_passes`. But 361a8b04 breaks the limit just as often with that guard switched off.

## Promise 4 over fresh seeds
Each cell gives the runs over 1.2, the number of runs, and the worst ratio. Seeds count up from 9101. The sweep of C was cut short to free the machine, so three cases have under 16 seeds.

| rehearsal | 361a8b04 | A | C |
|---|---|---|---|
| short replies beside private chats, 96 clients | | 0 of 16, 1.12 | 0 of 16, 1.11 |
| the same, 36 clients | | 0 of 16, 1.10 | 0 of 16, 1.12 |
| short replies of unknown length | | 0 of 16, 1.06 | 0 of 16, 1.05 |
| a quiet anchor whose peers fail a stream | | 0 of 16, 1.11 | 0 of 16, 1.11 |
| short replies to long prompts, 24 clients | 2 of 16, 1.25 | 0 of 16, 1.18 | 1 of 16, 1.24 |
| peers that favour one anchor, 200 clients (bug 1571) | | 0 of 16, 1.09 | 0 of 12, 1.05 |
| selective peers on one anchor | | 0 of 16, 1.08 | 0 of 11, 1.07 |
| very short replies that end by themselves | | 0 of 16, 1.11 | 0 of 10, 1.09 |
| a few clients, half of them private (bug 1772) | 4 of 48, 1.34 | 5 of 48, 1.33 | 1 of 16, 1.28 |
| a noisy mixture, with deep liars | 5 of 48, 1.53 | 2 of 48, 1.28 | 0 of 16, 1.17 |
| the same, with selective peers | 3 of 16, 1.38 | 0 of 16, 1.06 | 0 of 16, 1.12 |
| the same, with debtors | 3 of 16, 1.58 | 0 of 16, 1.06 | 4 of 64, **3.79** |

The last three rows are new cases. Rehearsals of a mixture have since gained calibration and a noise for each seed, so their first column is not quite the same experiment.
At B, the row of 24 clients had 2 of 10, and its worst was 1.30.

The waves of `exactness/noise.rs` test costly drafts. Their seeds count up from 6.

| waves | 361a8b04 | A | B | C |
|---|---|---|---|---|
| seven cases with peers' drafts, 896 waves | 0, 1.12 | 0, 1.07 | 26, 1.50 | 0, 1.15 |
| own drafts with noise of 15%, 1,500 waves | 2, 1.22 | 2, 1.22 | 0, 1.20 | 2, 1.22 |
| own drafts with noise of 30%, 500 waves | 12, 1.23 | 23, 1.31 | 13, 1.29 | 25, 1.29 |

## Real programs

| run of an outside checker | commit | cases | breaches |
|---|---|---|---|
| the control, whose disks do not sync, and which must fail | B, and C | 52,456, and 48,923 | 1,160, and 1,043 |
| single requests | B, and C | 229 each | 0 |
| overlapping faults | B, and C | 309,577, and 346,238 | 0 |
| faults during long prompts | B | 89,679 | 0 |
| the same | C | 127,686 | 1, a panic |
| a storm of short faults | C | 292,360 | 2, a panic and that anchor's absence |
| an upgrade from 0.4.0, one server at a time, under faults | C | 365,543 | 0 |

- At B, `generate` gave the same 204 replies and log probabilities as before these changes. They covered SmolLM2-135M and Granite 3.1's small mixture, 8 and 4 bits, and AVX-512, AVX2 and the portable kernels.
- At B, three equal anchors served that mixture to 18 clients, beside long prompts. All 197 requests finished, no metric of an anchor was infinite or not a number, and the 41 replies that were compared equalled the older `generate`'s.
- Streams moved 24 times in about 80 s of that run, against 29 before these changes. The greatest slowness that was sampled was 1.63, against 1.87.

## The tests that were changed

| test | verdict |
|---|---|
| `a_fit_that_expects_passes_to_take_no_time_is_not_taken_for_a_slower_machine` | **Weaker.** It now calls only `Surprises::explain`, which cannot change a price, so its last assertion cannot fail. It guards against infinite prices. |
| those of bugs 1408, 1420 and 1571 | They have the same limits, and more seeds. The rehearsal of 1408 now calibrates its anchor, and the check did not measure what that alone gains. |
| those of bugs 1570, 1768 and 1771 | Only the expected failure was removed. That of 1570 still has just two seeds. |
| that of bug 1581 | Two tests became one, with the stricter limit. |
| that of bug 1770 | It has the same limit, and checks in another way that the document is cached. |
| that of bug 1772 | It is still expected to fail, now over 65 seeds. The bug remains. |
| that of echoed choices | It follows the fix of bug 2172. A request's later choices can again wait long. |

## Leads that there was no time for
- Bug 2175 at 361a8b04, and with no prior for attention.
- Feeding the model of cost very noisy passes, to repeat bug 2176.
- A paced chunk is still rounded down, so it may be empty during a burst.
- The peers of 0.4.0 beside new anchors, and real peers with a real model.
- Fresh seeds for the tests of bugs 1408, 1420 and 1570.
- How soon a slow anchor is noticed, now that its mean covers at least 32 passes.
