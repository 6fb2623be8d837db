# Late drafts, and the run at 120 anchors

**The problem.** Peers gave [1.09 at 120 anchors](cells-at-scale-again.md), where they gave 1.39 at 30, and that run had recorded too little to say why. Its TPOT was about 40 ms at p50 and 47 at p99. Peers added only 6 ms to its median TTFT, where they usually add 45.

## What lateness does
These are rehearsals of one anchor with 133 clients and 400 peers, with one seed. With no peers it takes 45.8 ms a token at p50 and 47.4 at p99. The lateness begins after the peers' probes.

| lateness, ms | TPOT at p50, ms | at p99 | median TTFT, ms |
|---|---|---|---|
| 0 | 29.8 | 32.6 | 151 |
| 10 | 30.0 | 32.7 | 146 |
| 40 | 33.0 | 37.6 | 130 |
| 120 | 38.0 | 42.2 | 115 |

So peers that are three passes late give nearly that run's figures, the short wait for a first token included.
We also ran 400 simulated peers on real sockets, on a machine whose load was about three times its cores. Over half of their steps were late, and accepted tokens fell from 1.5 a pass to between 0.1 and 0.8.

A second cause would have added to this. A fleet whose process stands still for 3 s [hung up on its anchors](opening-and-closing.md#a-paused-peer-hung-up-on-a-healthy-anchor), and its peers took about 50 s to prove themselves again.
That run had 1,300 unanswered attempts to join once its load began, which is what a starved fleet would log, and its TPOT fell slowly from 42 to 38 ms.

**The likeliest cause is therefore that the fleet's machines were short of processors. One machine cannot prove that**, nor rule out that a slow directory made chats private.
The benchmark now records what would tell: the fleet's own lateness, and every 10 s the peers' states, their disconnections, their late steps and the accepted tokens.
A run does not count if any process of the fleet is over 10 ms late more than 5% of the time. By the table, a run that passes has lost next to nothing.

## Late drafts multiplied
A peer whose round trip was longer than a pass sent six drafts in each pass. So a fleet that was late for want of processors was given more to do.
Such a peer now aims one draft at the first pass that it can reach, and may send one more. These rehearsals have the same anchor, with peers that are 120 ms further away. Nearby peers exchange 6,800 messages a second with it, orders included.

| a distant peer sends | messages a second | TPOT at p50, ms | at p99 |
|---|---|---|---|
| six drafts a pass, as before | 12,500 | 37.5 | 40.5 |
| two | 9,900 | 37.9 | 41.9 |
| one | 7,800 | 38.2 | 41.6 |
| one that is aimed | 7,000 | 38.9 | 43.3 |
| **one that is aimed, and at most one more** | 8,000 | 37.9 | 41.9 |

At 50 ms the same change took the messages from 11,300 to 8,700, and the TPOT from 32.2 to 32.7 ms at p50. So it costs distant peers 1 to 3% where messages are free, as they are in these rehearsals.
On real sockets, with 400 peers 120 ms away and both builds side by side on a busy machine, an anchor read about 5,000 drafts a second before and 2,100 after.
We had expected aiming to gain speed too. It did not, probably because passes vary too much in length for an aim three passes ahead.
