# The time between passes

## The problem
At the fast cost, the model had been measured to be in passes for only 70% of the time with peers, against 89% without.

## Where the time goes
The pass loop was timed step by step, in `draftmesh bench peak --cost fast --arm mesh`. The whole cluster and its clients had 8 cores of a busy Zen 5, three of which the models kept spinning. A pass took 17 ms.

| step | ms a pass | the model waits |
|---|---|---|
| from the end of the pass until the loop runs | 1.1 | yes |
| advancing the streams | 0.85 | yes |
| peers' drafts that arrived meanwhile | 0.35 | yes |
| planning | 0.75 | yes |
| scoring peers and renewing their jobs | 2.0 | no |
| maintenance | 0.5, rising to 1.8 | if a pass ends during it |

So the first guess was wrong. Peers' messages were already handled during passes, and only a ninth of the gap was theirs. They cost time indirectly: the loop shared the runtime's threads, and their caches, with 200 connections.

Maintenance grew because it asked the ledger about every stream in the prefix cache, ten times a second. Each question took the ledger's lock and verified its checksum.

## What each change gained
| change | before | after |
|---|---|---|
| one lock for all those streams: maintenance, in ms a pass, late in a run | 1.4 to 1.8 | 0.6 to 0.7 |
| a thread for the loop: p50 in ms, three seeds, alternated | 16.9, 16.3, 16.5 | 16.3, 16.1, 16.1 |
| the same at p99 | 18.7, 18.0, 18.7 | 17.9, 17.4, 18.0 |

On its own thread the loop's work took a fifth to a half less time. Its wait to be woken fell only to 0.8 ms, since those cores were oversubscribed.

## The 70% needs a machine that is short of cores
With 12 cores of an otherwise idle Zen 3, d5a60263, which has neither change, was in passes for 88 to 92% of the time with peers, and 91 to 93% without. Exporting KV blocks takes about 4% more in both arms.
A comparison with the changes on that machine was spoiled, because only their runs had three other clusters beside them. Those gave 84 to 89% and 89 to 92%.

## Not built
- **Planning on the model's thread** would save the wake-up. But exports could then no longer run during the planning, and they take as long.
- **Planning before the pass has ended** would gain only with the stand-in, whose logits are ready before its cost has been paid. A real model has no such time.
