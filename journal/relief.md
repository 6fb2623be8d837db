# Drafts beside a new stream

**The problem.** A new stream may end with its next token, so peers' drafts could add only a fifth to a pass. At `peak` some stream is nearly always new, and a record of a real run showed that limit binding in 85% of the passes.
Lending it slack would bring back [bug 71](bugs/bug-71-short-replies.md).

Promise 4 compares the same requests at the same times. With no peers, the replies that peers have finished early would still be in the pass. Their part of it, the *relief*, can be spent with no loan.
Clients that ask again at once fill that room, so their very short replies can now be slower than before. That was not measured.

| `peak`, peers alone | rehearsed p99, ms | real p99, ms | kept |
|---|---|---|---|
| as it was | 34.9 | 35.7 | |
| relief | 34.3 | 34.9 | yes |
| that, and a loan of 64 tokens | 33.9 | 34.5 | no: it doubles what a short reply of unknown length can lose |
| relief, and a stream is behind from 1.05 times the typical TPOT | 33.8 | not run | no: `trace-peak` lost 2% |
| relief, and a greatest weight of 40 | 34.3 | not run | no |

## The targets
The host disturbed several runs of the final comparison, at 3fe7aa1f. An earlier build that had relief, but no rests and the old placement, had run undisturbed with seed 301.
Its speed-ups here use the final comparison's runs with no drafts, and its first tokens were not checked.

| speed-up at p99 | earlier build | final build | target |
|---|---|---|---|
| `peak`, peers | 1.36 | disturbed; 1.36 with the default | 1.40 |
| `peak`, own drafts | 1.21 | disturbed | 1.25 |
| 10% private | 1.27 | disturbed | 1.35 |
| `full-pool` | 1.47 | 1.47 | 1.55 |
| `trace-peak` | 1.27 | 1.32 | 1.32 |
| `quiet`, against the 22.8 ms of an older run | 2.45 | disturbed | 2.5 |
| fast cost | 0.98 | 1.02 | 1.05 |

## Where the rest goes
- At `peak` the slowest streams are now short replies. Lifting the remaining limit gains 1% there, and nothing at `full-pool`.
- With own drafts, the model waits 7 ms between passes, of which planning is the likely cause: each draft pass rebuilds every stream's offers. That is 6% of the time at the reference cost, and 18% at the fast one.
- At the fast cost, peers add another 3.4 ms. A job is now priced at 25 µs a pass, but the default was still 14% behind own drafts. The first version of that rule took forced tokens for free drafts, and the `forced-tokens` attack then gave 2.7 times.
