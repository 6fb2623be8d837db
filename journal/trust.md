# Trust, and the three failures that the design prevents

**The problem.** A fifth of the pool is poor or hostile, a tenth leaves every minute, and the anchor is not told which
peers are which.

## What an anchor does

- **An audition** on the anchor's own texts, in rounds of four steps. Their spacing gives a peer's time
  for a step apart from its round trip, and the first round gives its reading speed.
- **A record** of what each band of stated confidence has turned out to mean. Every guess is scored
  against the verified text, whether or not it entered a pass.
- **A cumulative-sum test** beside the record, because a mean over 300 guesses would take a hundred
  lies to move. Four confident misses in a row bench a peer, however long its record.
- **The bench** wipes the record, and lasts four times as long each time.
- **A peer that sends nothing of use** for five passes and a quarter of a second is benched too. That
  one rule covers the dead, the silent and the always-late, long before any ping would.

At `peak` the bad fifth costs nothing that can be measured. In ms a token, on the same three seeds:

| | p50 | p99 |
|---|---|---|
| the whole fleet | 30.8, 31.2, 31.3 | 34.0, 34.1, 34.1 |
| without its bad fifth | 30.9, 31.1, 31.1 | 34.6, 34.2, 34.2 |

## Each defence turned off

The switches were added in `977b92a` and removed in `212fecc`. Real runs of `peak` on one seed, in ms a
token. With no peers it takes 44.9 / 47.6. No output differed in any run: these failures cost only time.

| | p50 | p99 |
|---|---|---|
| every defence on | 30.8 | 34.0 |
| **stale drafts verified**, not dropped by comparison | 31.0 | 34.0 |
| **naive batching**: every peer believed, four guesses a stream | 32.4 | **67.0** |
| naive batching, without the bad fifth | 29.3 | 41.0 |
| naive batching, with stale drafts verified too | 35.0 | 72.1 |
| naive batching, with `fleet-all-bad.json` (45 / 47 with the defences) | 45.2 | 47.4 |
| **churn ignored**: a stream keeps a peer that has gone | 35.1 | **43.8** |

**A wrong guess.** I expected verifying stale drafts to be ruinous. Alone, it cost almost nothing at
`peak`, 2% when `quiet`, and 7% at the fast cost (14.3 ms against 13.3, on another seed). The other
defences hide it: a draft is timed to arrive before its pass ends,
so few are late, and peers that send stale ones on purpose never pass an audition.

Naive batching was harmless with *every* peer bad, which I did not expect either. A draft is made while
a pass runs, and survives to the next only if it began with that pass's token, so the comparison alone
kept nearly all random guesses out (0.05 rejected for each token made). The two defences cover for each
other. The harm of naive batching falls on streams that hold a bad peer while others lengthen the pass.

Ignoring churn costs more than the few streams that lose their peer. Those streams cannot bear long
passes, so their limits hold back everyone's drafts.
