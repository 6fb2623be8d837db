# Streams that rest

**The problem.** In a replay of 128 streams of the 1.7B, nearly every stream had a perfect draft from a peer that ran the target's own file. Yet a pass verified only 0.4 draft tokens a stream.
Promise 4 lets a pass grow by a fifth while any stream in it has saved no time, and among 128 there is always a new one.

## The options
- **Loosen that limit.** A reply that ended early would then break the promise.
- **Let streams that are ahead sit a pass out.** Each spares the pass a token and a read of its KV cache, which pays for 1.6 draft tokens of another stream. The pass is no longer than before, and the resting stream's draft grows meanwhile.

These are replays with 192 peers. With no drafts the TPOT was 242 ms at p50 and 276 at p99.

| rule | p50, ms | p99, ms |
|---|---|---|
| no rests | 222 | 236 |
| a stream rests whenever the greedy purchase meets a limit | 210 | 226 |
| the pass is planned again without the lightest streams, and kept if it yields no less | 210 | 228 |
| the same, with slight doubts not compared by their ratio | 207 | 223 |
| the same, if it yields at least 0.8 as much | 206 | 223 |
| the last, with pauses of at most 0.75 s in place of 1 s | 209 | 226 |

The greedy purchase buys one token for every stream before a second for any, and a stream with a draft in the pass can no longer rest. Planning again avoids that, and leaves the budget's code alone. The greedy form was not committed.
We kept the pass that yields no less, since the other was slower at `peak`, and the pause of 0.75 s, which a failover already allows for a pass.

We had expected nothing at the reference cost. But a rehearsal of `peak` went from 32.5 to 31.9 ms at p50, and from 35.0 to 34.7 at p99.

## A burst of prompts
The limit of 0.75 s first supposed that every pass takes the usual time. At the cost of a mixture that is 230 ms, so a stream could sit out two. But a burst of prompts adds up to 250 ms to each pass, and such streams then paused for 1.0 to 1.2 s with no fault.
A stream now rests only if the time since its last token, and two passes with the prefill that is planned for this one, fit in the limit.

These are rehearsals of `experts` with peers alone, over eight seeds.

| | mean TPOT at p50, ms | mean at p99, ms | the longest gap in each seed, ms |
|---|---|---|---|
| by the usual pass | 89.7 | 97.4 | 748 to 1,041 |
| by the planned pass | 89.7 | 97.6 | 689 to 759 |
