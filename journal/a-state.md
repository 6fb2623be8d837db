# One state's libraries, on separate machines

## What only more machines can answer
The target is 30 anchors in five cells on three sites that are 20 ms apart, with 4,000 streams, 20,000 keys and 24,000 terminals. Its cost is `cost-cpu-experts.json`, and its terminals are `fleet-600-sibling.json` forty times over.
Thirty anchors that keep their cost take 30 cores by themselves, and their terminals about 20 more. So one machine cannot tell a slow service from a starved fleet, which is what left [the run at 120 anchors](late-drafts.md) unexplained. The questions are:

- Do these 30 anchors keep 95% of the speed-up at p99 of three, while the fleet keeps its time? Does any reply differ, break or get refused?
- When a site is cut off at the peak, is any accepted reply lost, and how long is the longest pause?
- Do `usage` and `terminals` agree with what the clients and the fleet did, and how long do they take?

## What the miniatures found
The whole run was first rehearsed on one busy machine, with one or two cells and all 20,000 keys. Each site had a network namespace, so that it could be cut off.

**The load's own start was refused (bug 1421).** `chaos load` gave each anchor a new client every 30 ms, and `bench` every 60 ms. At this cost the mean prompt takes 60 ms of an anchor's time, beside 70 ms for each pass.
So more than the 5 s of prefill that may wait had soon arrived, and the anchors refused the rest, as [they should](../docs/placement.md#who-is-admitted). Twelve anchors refused 2,768 of `chaos load`'s requests in its first 10 s, and three refused 17 of `bench`'s.
The tools were wrong, since they sent a burst and called it the peak. Both now space their clients by the time of a pass that prefills a median prompt, against that time at the reference cost. That is 3.2 times as far apart here, and under 2% more for any built-in cost.
No limit of the checker changed.

**Replies paused for 1.1 s with no fault.** Only some of an anchor's streams paused, so no pass had taken that long, and a rehearsal in virtual time did the same. They were [resting](rests.md#a-burst-of-prompts), which was the product's fault.

**A lost site paused replies for 10.5 s, where 8 are promised (bug 1550).** [That is the time to prefill them](bugs/bug-1550-a-lost-site-takes-longer-with-a-slow-model.md).

**A key's row in `usage` can be short (bug 1551)**, once [over 1,000 keys](bugs/bug-1551-rows-are-short-beyond-1000-keys.md) are used in a day.

## The run
It ran once, at `2c0266c0`, on 48 VMs with 216 cores, which were held for 24 minutes. Their network is a tunnel that uses their own cores. They were of uneven speed: the host kept up to 1.9 of one anchor's four cores from it, and 0.2 of the median anchor's.

| machines | cores of each | what they ran |
|---|---|---|
| 30 | 4 | five cells, each with two anchors on each site |
| 3 | 2 | the directory |
| 3 | 4 | a gateway on each site |
| 6 | 7 | 96 processes of 250 peers, each process with a join token of its own and the addresses of its own site's anchors |
| 2 | 8 | the clients, which were on no site and needed only one of these |
| 3 | 4 | the lone cluster's anchors |
| 1 | 8 | its gateway, peers and clients |

The keys were put in the secrets folder before the founding, each with the default limits. Anchors spun through their cost, and had `--policy '{"self_draft": false}'`. These are the large service's commands.

    draftmesh bench cells --anchors 6 --cells 5 --sites 3 --round-trip 20ms --gateways 3 --cluster cluster.json \
        --cost benchmark/cost-cpu-experts.json --fleet fleet-24000.json --arm ARM --seed SEED
    draftmesh chaos load --urls URLS --authority authority.pem --api-keys keys.txt --anchors 30 --cells 5 --duration 220s --seed 70 \
        --cost benchmark/cost-cpu-experts.json --prefill-tokens-per-s 5000 --tpot-ms 130 --history history.jsonl

The last two figures are the checker's allowances for a real model. This cost needs them, since an unstreamed reply of 800 tokens takes over 90 s with no fault.

## The speed-up
No reply of these 89,474 differed, broke or was refused.

| anchors | arm | seed | keys used | TPOT at p50, ms | at p99 | TTFT at p50, ms | at p99 | longest gap, ms | the fleet's worst process was late |
|---|---|---|---|---|---|---|---|---|---|
| 3 | no peers | 70 | 1,214 | 127.7 | 134.4 | 259 | 646 | 366 | |
| 3 | peers | 70 | 1,230 | 87.1 | 95.4 | 376 | 725 | 737 | 0.03% |
| 3 | peers | 71 | 1,221 | 86.9 | 93.5 | 381 | 761 | 806 | 0.02% |
| 30 | no peers | 70 | 6,477 | 129.3 | 138.3 | 340 | 754 | 988 | |
| 30 | peers, **void** | 70 | 6,575 | 87.5 | 100.2 | 473 | 2,651 | 2,533 | 4.0% |
| 30 | peers | 71 | 6,644 | 88.8 | 100.0 | 468 | 856 | 1,045 | 2.8% |

**Thirty anchors gain 1.383 at p99, which is 96% of the three's better run, and 98% of their other.** A slower run with no peers flatters that: with peers, the p99 of thirty is 5 to 7% longer than that of three. [Another entry](where-the-time-goes.md#thirty-anchors-on-three-sites) says where the time goes.
The fleet's peers ran 1.5 ms late on average, and used 15 cores. With their tunnels, its machines were still about two thirds busy.

**The first run with peers is void, for two reasons.** It sent the same requests as the run before it, and the anchors still had 5% of their tokens cached. Smaller services had not shown that. So it was run again with a new seed.
Its TTFT at p99 also broke the rule. The busiest gateway's mean TTFT rose from 0.42 to 1.04 s in the ten seconds in which its host took 1.6 of its four cores, while the other two gateways' did not move. The second run had no such spell, which was luck.

**Three sites and a directory add 80 ms to the median first token with no peers, and 87 with them.** The target is 85, and [it was 117](pending-levels.md).

## The loss of a site
One site was cut off from the others and from the clients for 60 s, 88 s into the load. The checker was told of a lost site and a stalled gateway. It compared 6.7 million tokens with the oracle's, and no rule about tokens, resumes, erasure or privacy was broken.
**It failed all the same, with 900 violations of two rules.**

| what it reported | how many | cause |
|---|---|---|
| a gap over its limit | 362 | Some are the prefill of the lost site's streams (bug 1550). A client that stayed connected waited 1.2 s at the median, 8.8 s at p90 and 13.3 s at most. One that kept trying the lost gateway waited 21.8 s. |
| | | The others are gaps of 1.05 s on two anchors of one cell, 57 s after the network healed. Their hosts were then taking 1.4 and 2.4 of their four cores. |
| a stream that timed out, or an unstreamed reply that came late | 538 | All were on the gateway that was cut off. The 530 streams were stock clients', which waited 90 s. The gateway wrote again as soon as the network healed, so this is probably TCP's backoff, which after 51 s waits until 102. |

The miniatures' cuts of 30 and 40 s had no such timeouts. A cut of 60 s should have been recorded as a lost gateway, but the check was not run again.
The anchors refused 211 requests in the first ten seconds, because too much prefill was waiting. The checker excuses that beside a lost gateway, but the target does not. At most 69 requests in any cell ran as private for want of the directory's answer.

**The site's peers came back slowly (bug 1552).** The anchors had 16,000 peers when the network healed, 17,000 a minute later, and 18,800 when the load ended 20 s after that. They had all 24,000 once they were idle.
Throughout, anchors logged that they were dropping peers to save processor time for replies. In one reading, a process of the fleet was also late 40% of the time. So this run cannot say how much of it is the product's fault.
One anchor was also evicted four times after its return, and joined again each time. That was not traced.

## Usage and terminals

| | `usage` | the clients, or the anchors' counters |
|---|---|---|
| chats in the three runs of `bench` | 81,483 | 81,489 were sent, and the last of each run were cut off |
| their reply tokens | 27,667,727 | 27,579,373 had arrived when the clients hung up |
| their tokens from terminals | 10,189,545 | 10,195,774 were accepted |
| chats under `chaos load` | 23,858 | 23,842 were seen to be accepted, and 132 more got no answer |
| their reply tokens | 7,265,526 | from 6,937,939 to 7,398,686, by how far the abandoned replies ran |
| refusals | 211 | 211 |
| errors | 337 | 317, not counting any for erasures, whose records were not kept |

**The totals agree, and the rows do not (bug 1551).** Under `chaos load`, 1,030 of 4,574 named keys had less than their clients had received, and none had more. Until the fault began new sheets, `--by branch` had only the row *all others*, since keys had taken every line.

`terminals` listed 24,044 to 24,063 as present in four readings, and between 248 and 255 for each branch of 250. The excess is probably peers that had just left without a goodbye.
At the end it listed 33,814 as missing, where a tenth a minute makes about 34,000. Its `tokens_supplied` added up to exactly `usage`'s figure before the fault, and to 62 fewer after it.
It took 2.2 s at the peak, and 3.1 s for the last list of 57,865. `usage` took 0.2 s, and `status --json` 0.6 s for 9 MB.
