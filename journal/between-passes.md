# The time between two passes

At `peak` with peers, the model spent about 4% of its time outside passes, and `peak` and `full-pool` missed their floors at p99 by 2 and 5%.
We expected to win most of that time back. **We won about 0.4% of the time per token, because most of the gap is the export of KV blocks.**

## Where the time goes
The model exports the blocks that have filled while the pass loop plans the next pass, so the gap lasts as long as the slower of the two.
These are means in ms, from timers in a build that could run in each of the three ways. Each column is one run of `peak` with peers on the
same VM of 8 cores, in which a pass took about 65 ms. Each figure is from the last 300 passes of all three anchors.

| | scoring peers in the gap | scoring them during the next pass | that, and the pass loop on a thread of its own |
|---|---|---|---|
| waking the pass loop | 0.11 | 0.10 | 0.16 |
| advancing the streams | 0.93 | 0.33 | 0.32 |
| the ledger, and events that are waiting | 0.08 | 0.08 | 0.13 |
| planning | 0.32 | 0.46 | 0.50 |
| **the pass loop in all** | 1.44 | 0.97 | 1.11 |
| **the exports, meanwhile** | 1.47 | 1.49 | 1.47 |
| **the gap** | 1.86 | 1.65 | 1.77 |

The exports are the benchmark's price for about 480 new tokens a pass, so no change to the pass loop can make the gap shorter than about 1.5 ms.
They cost the same for each token in every arm, which is why they weigh more on the arm that makes tokens faster.

## What was kept
Peers are scored while the next pass runs (`75ecc47`). A plan needs only the part of each draft tree that continues the text, and it reads that
from the tree as it stands. Moving the tree's root, updating reputations and quarantining wait until the pass has started. If a draft for a stream
arrives before then, that stream is scored first.

So a peer that fails is quarantined just after the next pass has been planned, and not just before. What that pass can take from it is only what
follows the tokens that it had right. The arm with no peers has nothing to score, and gains nothing.

## What was not
A thread of its own for the pass loop, so that it would never queue behind other tasks, was no faster. It was a switch in the timed build only.

We had guessed that scoring took 1.5 ms of a gap of 2.6, and that all of it could be saved. On this machine it took 0.6 ms, part of which was
reading the trees from memory. Planning now pays for that instead.
