# Admitting streams by the time that they cost

**The problem.** Under overload with rolling restarts (seed 4110), replies that were not streamed outlasted the 90 s for which the
checker waits. The longest reply of that load has 800 tokens, so the limit is passed at about 112 ms a token.

## Where the time went
Each anchor's counters were read every 2 s during `draftmesh chaos --load overload --seed 4110 --faults rolling-restart --rounds 6`, on an
idle VM of 8 cores.

- Only the KV cache limited admission, so about 1,000 streams ran throughout.
- An anchor took 12 to 18 s to hand over its streams, and the next was stopped 1 to 3 s after it had returned. So for most of the run two
  anchors had 400 to 500 streams each.
- Plain decoding of 490 streams takes 85 to 90 ms a pass. Every stream that ended was replaced at once, and the prefill of those prompts took the
  pass to between 110 and 160 ms.
- Drafts hardly helped. In passes of that size a draft token costs about what it gains.
- Pauses did not matter. The longest was 0.9 s.

The same number of tokens a second was being spread over too many streams. So the cure is to admit fewer.

## The options
The hard part is that the benchmark must not be refused. With no peers, `trace-peak` runs at 92 to 110 ms a token, which is as slow as
the overload. These were compared by arithmetic on the reference cost, and only the last was built.

| rule | what is wrong with it |
|---|---|
| limit the expected TPOT, prefill included | the limit would have to be over 110 ms for `trace-peak`, and under 112 ms for the overload |
| limit the prefill in a pass, so that decoding keeps its speed | the same, and a burst of 600 requests would wait for its first tokens |
| refuse while running streams are measured to be late | a caller can make its own streams late, and a failover's pause would cause refusals at ordinary load |
| limit plain decoding after the loss of an anchor, for everyone | `chat` would take 77 ms on two anchors, and a limit above that still admits over 800 of the overload's streams |
| **limit plain decoding on the anchors that can be counted on, and refuse only the largest accounts** | it does not bound prefill, so it is no promise of speed |

Plain decoding on three anchors tells the loads apart. The least speed is 15 tokens a second. In rehearsals, the benchmark's scenarios used at most this
much of the time that it allows:

| scenario | share of the time used |
|---|---|
| `chat` | 0.82 |
| `shared` | 0.74 |
| `trace-peak` | 0.63 |
| 600 clients at the compute-bound cost | 0.61 |

Those margins proved too small on a machine with a load average of 110, where the measured costs are high and noisy: `shared` had 59 of 2,628 requests
refused. So the rule now begins only above the 200 streams an anchor that are promised anyway. The overload runs at about 730, and was not measured again.

The figure of 15 is a choice. At 12 the rule would admit nearly what the KV cache does, and at 17 no more than the promised 600.
[placement.md](../docs/placement.md#the-least-speed) gives the whole rule. Two parts of it are there because of when anchors fail:

- An anchor that has come back is not counted for 30 s. A flood needs only 2 s to fill an anchor, and its streams then run for a minute.
- An account that has more than all the others must leave time for a failure. Without that, a flood took 1,040 streams before the first restart, and those
  were the slowest of the run.

## What it gave
The command above, once before and once after, each on an idle VM of 8 cores:

| | before | after |
|---|---|---|
| most streams at once | 1,025 | 889 |
| TPOT at p50, ms | 98 | 74 |
| TPOT at p99, ms | 136 | 109 |
| longest streamed reply, s | 94.1 | 71.9 |
| longest reply that was not streamed, s | 90.9 | 69.8 |
| streams accepted, as a share of all requests | 0.31 | 0.29 |
| requests of the modest callers that were refused | 0 | 0 |

Two more runs with all 30 kinds of fault were clean. Under overload (seed 7101), the longest reply that was not streamed took 76 s, and 154 of the modest
callers' 4,914 requests were refused. The other was the quiet load (seed 7102), on a VM of 3 cores with sleeping anchors.

The run before the change broke no rule, by less than a second. The runs that had failed were driven by a script that also cut some restarts short, and whose
longest replies took 108 s. That script was not kept, so it could not be run again.

The rule does not make 1,000 short streams from one key any faster, since they decode at over 15 tokens a second even on two anchors. It limits such a key to
about 1,400, where the KV cache alone allowed over ten times as many.

## Refusals in `chat`
`bench chat --seed 101` had 2 to 6 refusals in three of its arms. Its 400 chats reserve 720,000 to 790,000 tokens, of the 800,000 that two anchors hold.
In a repeat of the run, three requests were refused, all while 784,000 to 788,000 were reserved. About 8,000 more are kept against fragmentation, and a key
must leave some free for others. So the cache was really full, for about a second, while twenty streams a second were ending.

Such a request now waits for the next room. The queue is short, because under real overload it would only add to everyone's TTFT.
There is no queue while fewer than 32 streams run. At first there was, and in seed 1625 of the simulation at 322cadf, whose anchors hold about ten streams in all, a request
waited 1.05 s for its first token, against a limit of 1 s. The simulation's clusters are all that small, so it does not exercise the queue.

To test that, the run was repeated with a cache that was 2.5% smaller. The old code refused 11 requests, and the new code still 2. The room that a key must
leave rose eightfold when it came to hold a third of the cache, and that seed's busiest key holds about a third. It now rises gradually.

## Long prompts on a new anchor
A flood of long prompts on anchors that had just started once kept other callers waiting for 5.2 s. Most of that was cured by letting each account prefill
one prompt at a time until the anchor has timed eight passes (e63516a). In ten further floods, the longest wait was 0.4 to 1.3 s. The first long prompt had
been given its deadline when a token seemed to cost nothing, so it was served before every short one. Deadlines are now set afresh until the estimate has
settled. In virtual time, a short prompt that arrives after the first pass waited 0.74 s, and now waits under a third of a second after any pass.
