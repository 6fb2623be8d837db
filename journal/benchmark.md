# The job, the number, and how it is measured

## The job
The benchmark imitates a library's evening, in which patrons chat and replies stream back. Streaming replies is the one
thing that the anchors do all day, and the only thing that a patron notices, so it is what we time: over real HTTP, at
the client, with the ledger's syncs included.

"400 chats at peak" can mean 400 open conversations or 400 replies being written at once. We took the second, which is
the harder one for speculation, since a full pass has less spare time for verifying drafts. The day's average is nearer
a dozen, so `quiet` is reported too.

## The number
The p99 over streams of time per token, as a speed-up over the same anchors with no peers.

| candidate | why not |
|---|---|
| tokens a second | Says nothing about who gets them. |
| the median time per token | Rewards spending the whole pass on the streams that have good peers. |
| the p99 gap between tokens | Accepted drafts arrive together, so the gap is the length of a pass. It gets *worse* when a reply gets faster. |
| the share of drafts accepted | Highest when almost nothing is drafted. |
| goodput | What an operator buys, so it is reported. But it needs a search of several runs, and depends on where the limits are put. |

The first run of `peak` with a tenth of the streams private showed why the median will not do. (It was made at
85e148d, on a busy machine, before the ledger was replicated. It is an illustration, not a result.)

| | no peers | mesh | speed-up |
|---|---|---|---|
| time per token, p50 | 47.0 ms | 30.0 ms | 1.57 |
| time per token, p99 | 50.7 ms | 72.4 ms | 0.70 |
| a stream's longest gap, p50 | 96 ms | 120 ms | |
| a pass | 46 ms | 67 ms | |

Nine patrons in ten were served faster, and the tenth paid for it. Only the p99 says so.

The number can be gamed in three ways, and each has a rule against it: delay the first token, slow the no-peer
arm, or leave some work uncharged. A unit test spoils a sound run in each way and sees the rule break.

## How it is measured
Only the design that was chosen was built, so these are reasons, not comparisons.

**Which streams count.** Taking the first 1,000 to finish, or all that finish in a window, leaves out the slow
streams that are still running: exactly those that a p99 is about. It also gives the faster arm different
requests. So a request is a function of the seed and its number, a fixed range of numbers is measured, and the
load stays on until the last of them ends. That tail is not cheap: the no-peer arm of `peak` sent about 2,620
requests to measure 1,000.

**Warm-up.** Counted in requests and not in seconds, so that both arms measure the same ones. Clients start
20 ms apart, and two requests for each go unmeasured. In the first `failover` run, the no-peer arm's first three
windows, before the kill, were 44.3, 44.9 and 45.0 ms a token, and measurement began in the third. The mesh was
still drifting (29.2, 30.6, 32.9), but its fleet is not steady either: its turncoats turn at 30 s.
`chat` takes longer, since histories must be written first: with no peers and no reuse of history, the windows
climbed from 47 ms to about 82 over the first 70 s and stayed there, and measurement began at 118 s.

**Lengths are cut off, not drawn again.** With draws beyond the limits held at the limits, the formula gives
45 ms a token at `peak` and 22 when `quiet`, as was expected when the costs were fixed. A test holds it to that.

**A fresh cluster for every arm, and for every rate of a search.** It takes a second or two, and then every trial
sees the same turncoats turn at the same time.

**Timestamps** are taken when a piece of the body arrives, before it is parsed. Prompts are written on other
threads, and the oracle runs after the cluster has stopped. The generator also times its own timer: 2 ms late at
p99 with the machine half idle, and 7 to 12 ms with a load average near 60. Against a reply of several seconds,
neither moves time per token. They do move a first token's wait, so the report prints it.

**The counters' margins.** Clients hang up at the end, so anchors count a few tokens that no client got: 0.3 to
0.4% more in each of the first six trials. The rule allows 1% fewer and 5% more. The mean context that anchors
charged was within 1% of the clients' reckoning.

**Goodput** starts from the formula's estimate, strides by a fifth until the limit is bracketed, halves twice, and
abandons a rate at the miss that fails it.

## Ports and orphans
`up` must give a restarted node its old ports. Ports from the kernel's ephemeral range can be taken meanwhile by any
of the peers' outgoing connections, so they come from below it. To keep two clusters from choosing the same one,
each holds the UDP port of the same number, which needs no lock file and lapses with the process.

Nodes must die with a killed `up`. Linux's parent-death signal needs unsafe code and follows the parent *thread*.
Instead a one-line shell leads the nodes' process group, and kills it when a pipe from `up` closes.

## What was wrong at first
- The page's table gave the longest gap of the measured streams. In the first `failover` run the worst (6.7 s,
  against 6.4) fell on a stream outside the measured range. It now covers every stream that ran after the kill.
- Sweeps had no rule on the number of streams, so a point of six streams said that it counted.
- With `RUST_BACKTRACE` set, a dying node's last lines were all backtrace and no message. A test of `up` found it.
- By the formula, `all-bad` with 12 clients at the compute-bound cost would have ended before its turncoats turned.
  Points now measure at least 40 s worth of streams, up to 1,000.
