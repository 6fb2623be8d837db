# The baseline

Commit `a3610f1`, tagged `baseline`, is the first complete version. Later ones are measured against it. It gives each
stream one peer, which drafts a small tree, and fills each pass with the draft tokens that most improve the mean speed.

Three runs of each scenario on fresh seeds, each on an 8-core VM of its own, at the reference cost.
No output differed in any of them.

| scenario | no peers, ms a token (p50 / p99) | speed-up at p50 | speed-up at p99 |
|---|---|---|---|
| `peak` | 44.9–45.5 / 47.3–47.7 | 1.60, 1.64, 1.62 | 0.89, 0.86, 1.06 |
| `full-pool` | 44.3–45.6 / 47.5–49.4 | 1.58, 1.57, 1.58 | 1.24, 1.25, 1.23 |
| `quiet` | 21.9–22.0 / 22.3–22.5 | 1.93, 1.93, 1.93 | 1.63, 1.61, 1.55 |
| `failover` | 47.1–47.9 / 68.9–72.9 | 1.28, 1.31, 1.28 | 1.10, 1.08, 1.04 |

The formula predicts 45 and 47 ms for `peak` with no peers.

What was wrong with it:

- **The slowest streams gained nothing at `peak`.** Passes grew from 45 to 72 ms, and a stream with a
  poor peer or none paid for that. Three runs a few commits earlier, with the same engine, gave 1.11,
  1.08 and 1.15: the p99 depended on how the good peers happened to fall among the anchors.
- **`failover` broke its rules.** The longest gap was 5.9, 6.6 and 6.8 s (4.8, 5.8 and 5.3 s with no
  peers), and new requests queued behind the moved ones, so those three runs do not count.
- **Promise 4 did not hold against peers that guess perfectly for a few streams.** With
  `fleet-nasty.json` the p99 was 94 ms against 52. See [fairness.md](fairness.md).
