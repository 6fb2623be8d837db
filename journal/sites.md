# One cluster on three sites

## The problem
A cell on one site takes its replies with it when the site is lost. Nothing kept a cluster from running across sites, but it could not have survived the loss of one. The five lowest ids voted, so one site could hold
a quorum. KV blocks were mirrored to any anchor, and admission left room for two failures where a site is three. A first token also took about six round trips between sites.

The targets were that a site's loss at the peak loses no reply and pauses none for 8 s, and that sites 20 ms apart add at most 100 ms to the median first token. **The first is met. The second is met
when quiet and with no drafts, and is missed by 10 to 17 ms at the peak with drafts.**

## Votes
| | verdict |
|---|---|
| the usual number of voters, spread as evenly as possible | not built. With three anchors on one site and one on each of two others, or a witness as the third site, one site would still have half the votes |
| **the most voters, up to the usual number, of which no site need have half** | chosen. It only picks among the existing changes of membership, so the rejoin rule and its models are unchanged |
| six locked voters whenever there are three sites | not built. A restart would never wait for a lost site, but six voters are not model-checked. A witness gives this to a cluster that wants it |

When a site is lost, its votes go to the other sites after 10 s. Until then three of five voters are left, and one that restarts waits for the missing two. The scenarios check that all survivors can restart after 15 s,
and that a site which returns with old disks does not form a quorum with a site that is behind.

## A lost site
Its streams lose their standbys too, so 400 streams are prefilled again on six anchors. Three rules that suit one site were wrong here.

- **Three silent anchors looked like a stalled network**, which lengthens every lease to 2 s. A whole site now counts as a failure that the cluster is built for. The price is that a site which is cut off for half a second has its streams moved.
- **A stream could be given to each of the site's anchors in turn**, since they are evicted a moment apart. Three losses make a stream a suspect, and an anchor runs only one suspect at a time. A stream now leaves a site after two.
- **A gateway blamed a request for the site's loss.** It asked one anchor, hedged to a second on the same site, saw both links break, and answered 503. We had not foreseen this; seed 10000007 of the simulation found it. A retry now goes to another site.

The leader's site was lost under 1,200 clients. No stream broke, no request was refused, and no output differed.

| the site is | drafts | streams moved | their median pause, s | the longest, s | the other streams' longest, s |
|---|---|---|---|---|---|
| silent | peers and anchors | 393 | 3.0 | 4.3 | 1.2 |
| silent | none | 396 | 2.6 | 3.9 | 1.1 |
| killed | peers and anchors | 414 | 2.1 | 3.6 | 0.7 |
| killed | none | 399 | 1.8 | 3.0 | 0.6 |

The first row was also run on 32 cores with a load average of 150, where the longest pause was 6.9 s.

## A first token
A message between two machines crosses sites two times in three.

| step | round trips before | now |
|---|---|---|
| gateway to an anchor, and on to the leader | 2/3 | 2/3 |
| the request is committed | 1 | 0 |
| the leader waits for its round in flight | 1/2 | 1/2 |
| the decision is committed, and the owner hears of it | 4/3 | 4/3 |
| the token waits for a heartbeat in flight | up to 1 | nearly 0 |
| it goes to the leader, and is committed | 4/3 | 4/3 |
| leader to an anchor, and on to the gateway | under 2/3 | the same |

- **The leader decides a request as soon as it is logged.** It must then foresee the number that the request will get. With a counter, a wrong guess would admit another request, so the number is now a digest of the request and the number before it.
  The ledger's model check has such early rounds.
- **First tokens overtake the heartbeat in flight.** Pipelining all heartbeats was not built, since a lost one would leave a gap before the next.
- **A gateway's second follow of a stream is on another site.** We expected its tokens to take a shorter path. That gained nothing measurable, and it stays only because links to one site fail together.

These are medians across sites, in ms, with drafts. Four clusters shared 32 cores and saturated them, so every figure is high, and differences of 15 ms are noise.

| | quiet | peak |
|---|---|---|
| none of the three | 343 | 805 |
| early decisions alone | 307 | 734 |
| overtaking alone | 318 | 754 |
| the second follow alone | 346 | 797 |
| early decisions and the second follow | 321 | 746 |
| all three | 286 | 673 |
| one site, with none | 154 | 502 |
| one site, with all three | 157 | 453 |

Three savings are left. Deciding admissions beside the round in flight would save half a round trip, but each would have to count the decisions that are not yet applied. Opening streams at the leader would save a third.
An owner that began before the decision was committed would save one, but it would run a stream whose privacy level is not yet certain. News of commits was already pushed.

## One site or three
Here two clusters ran at a time, on 16 cores each. Each row is one run.

| load | drafts | median TTFT on one site, ms | on three | added | p99 TPOT on one site, ms | on three | between sites, Mbit/s |
|---|---|---|---|---|---|---|---|
| 36 clients | peers and anchors | 77 | 165 | 88 | 10.1 | 10.4 | 15 |
| 1,200 | none | 103 | 194 | 91 | 48.7 | 48.7 | 61 |
| 1,200 | peers | 152 | 262 | 110 | 38.0 | 37.5 | 51 |
| 1,200 | peers and anchors | 172 | 290 | 117 | 40.0 | 39.0 | 48 |
| 1,200, without the three changes | peers and anchors | 192 | 347 | 154 | 40.2 | 38.7 | 48 |

The traffic is the sum over all pairs of sites, in both directions. The first row has 300 streams, which the benchmark counts as too few for a p99.

All runs were of `draftmesh bench` with `--anchors 9 --gateways 3 --pacing sleep`, and `--sites 3 --round-trip 20ms` or `--sites 1`, at the reference cost on an AMD EPYC. Switching the changes off, counting
the traffic and killing a site took a temporary patch. The relay does not delay peers, so the rule that keeps them on their site is not measured. Its two thirds is a guess, from a peer's
[losing little at 25 ms and everything at 75](results.md).
