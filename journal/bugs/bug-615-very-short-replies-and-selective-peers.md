# Bug 615: selective peers slowed very short replies

It continues [bug 569](bug-569-selective-peers-slow-short-replies.md).

**Cause.** A pass's chunk of prefill grew with the tokens that the average stream gained in it. A stream that its peers failed gained one, and bore the whole chunk. No limit counted that.

**Fix.** What peers add to the chunk must fit in the slack that every stream has left. These are TPOTs at p99, divided by those with no peers, for three seeds.

| rule | clients ask again at once | the same arrivals |
|---|---|---|
| as it was | 1.26, 1.32, 1.40 | 1.44, 1.29, 1.17 |
| verifying gets only the slack of decoding | unchanged | unchanged |
| no loan for the prefill that drafts bring | 1.14, 1.29, 1.22 | 1.16, 1.37, 1.13 |
| **the chunk fits in the slack** | 1.08, 1.07, 1.07 | 0.96, 0.96, 0.97 |

**Cost.** Prompts wait longer. These are rehearsals of one anchor with 133 clients, 200 peers and one seed, in ms.

| lengths | | TPOT at p50 | at p99 | TTFT at p50 | at p90 | at p99 |
|---|---|---|---|---|---|---|
| `library` | before | 30.8 | 33.6 | 138 | 191 | 292 |
| | after | 30.9 | 34.5 | 141 | 214 | 331 |
| `trace` | no peers | 95.9 | 120.2 | 261 | 582 | 1,140 |
| | before | 72.8 | 84.8 | 349 | 643 | 1,078 |
| | after | 72.3 | 84.2 | 374 | 805 | 1,797 |

The last figure is beyond the benchmark's rule on first tokens. Adding the relief to the slack gave 1,260 to 1,790 ms there, which is no clear gain, so it was left out.

**Test.** `selective_peers_keep_promise_4_for_very_short_replies_that_end_by_themselves`.
