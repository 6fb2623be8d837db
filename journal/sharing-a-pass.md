# Sharing a pass among threads

**The problem.** Once the products were [faster](rotated-weights.md), their kernels had under 70% of the time at 128 tokens, and much of the rest was polling. A pass has about 240 steps. Rayon spreads each by a tree of stolen halves,
which takes several trips between cores, and gives a thread different rows in each step. So the activations that one step wrote were usually read by another core.

**The choice.** The calling thread now deals each step out in one range for each thread, and works too. A thread that has finished takes single jobs from the ends of the other ranges. As before there is no barrier, so a thread that has lost its
core holds up only the job that it has begun. This needs two lines of unsafe code, since threads that outlive a step borrow its work. A step inside a step runs on one thread, so a mixture of experts now lists all its experts' strips as one step.

Medians of two alternated runs on 8 threads of a busy Zen 5, in ms. The version with rayon is 96c3708e.

| tokens | 1 | 8 | 32 | 128 |
|---|---|---|---|---|
| SmolLM2-135M, rayon | 3.2 | 4.7 | 8.5 | 22.5 |
| the same, ranges | 2.1 | 3.4 | 6.1 | 17.1 |
| SmolLM2-1.7B, rayon | 17.8 | 22.1 | 35.8 | 112 |
| the same, ranges | 17.8 | 21.1 | 30.3 | 107 |

Both versions add a projection to the residual stream, normalize it and round it in one step, where there had been three. That was not timed by itself.

**What failed.** Waiting threads could prefetch their share of the next matrix. That was expected to gain a tenth at few tokens, where memory is the limit. It gained 2% for the 1.7B and 5% for the 135M, and would have tied
the threads to the weights, so it was dropped. Polling without ever yielding the core gained 0 to 3%, and would hurt a shared machine.
