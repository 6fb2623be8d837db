# Every attack, run again

**The problem.** Quarantine had become more lenient for real peers, and only some attacks had been run since. We ran every case of `scripts/attacks`. Two broke their limits in rehearsals, and three more over sockets.

## Dawdlers kept a prompt estimate
With 150 `dawdler` peers added, the p99 was 1.09 times longer, where the limit is 1.05. We logged the jobs of the slowest streams. Each gave up its working drafter just as a dawdler's first draft was due.
When that was late, it found another peer and ended the dawdler's job. A prefill was timed only if its draft came, so the dawdler still seemed prompt, and the same stream soon took it again.

These are rehearsals of one anchor at the peak, with three seeds.

| rule | TPOT at p50, ms | at p99, ms |
|---|---|---|
| no dawdlers | 31.2 | 34.3 |
| dawdlers, as it was | 31.2 | 35.0 |
| a prefill is expected to need at least half as long again as it has taken | 31.8 | 35.0 |
| a working drafter is valued as if no other were coming | 31.9 | 34.9 |
| **a job that ends while it is late corrects its peer's speed** | 31.3 | 34.2 |

The last rule costs honest peers nothing at p99: 34.2 ms at the peak, and 9.8 against 10.0 when quiet. The lab's dawdler does not know the new rule. One that did could start later still, but would be ranked lower each time. That was not tried.

## Slow newcomers opened chats to hostile ones
Twelve `reader` peers beside 300 `too-slow` ones read 4.6% of the chats, where the limit is 2.6%. Chats were opened to trials by the share of the pool that was waiting for a trial or on one, and a slow peer
can stay on trial for long. At ac0a4699, only waiting newcomers counted.

The readers then got 2.0% and 1.8% on two seeds, in runs of 1,000 streams, and `peak` kept its p99 of 34.5 ms. With the anchors' own drafts they got **2.7%**, down from 5.6%, which is still just over the limit.
**That change was undone**, because `peers_that_rush_short_replies_to_long_prompts_hardly_slow_the_others` then gave 1.245 against a limit of 1.2. How the one led to the other was not traced.
That test rests on the slowest four of 400 replies, so it may have little margin.

## Rehearsals
Each figure is the ratio of TPOT at p99, or the share of chats read, with seed 1. Bold ones break their limits. The later commit has the rule for dawdlers, but not yet that for trials.

| case | 1bc7926e, peers alone | a9f4e788, peers alone | a9f4e788, own drafts too |
|---|---|---|---|
| `bounded running-pass x600` | 1.00 | 1.00 | 1.00 |
| `bounded running-pass x600 --max-reply 32 --clients 48 --streams 3000` | 0.99 | 1.01 | 0.99 |
| `bounded selective x600` | 1.02 | 1.01 | 0.99 |
| `bounded selective x600 --max-reply 32 --clients 48 --streams 3000` | 1.06 | 1.06 | 1.07 |
| `bounded selective x600 --max-reply 48 --clients 48 --streams 3000` | 1.05 | 1.03 | 1.06 |
| `bounded selective x600 --rate 32` | 0.99 | 0.99 | 0.98 |
| `bounded deep-liar x600` | 1.01 | 1.01 | 1.01 |
| `bounded deep-liar x600 --max-reply 32 --clients 48 --streams 3000` | 1.02 | 1.02 | 1.00 |
| `bounded deep-liar x600 --rate 32` | 1.00 | 1.00 | 1.02 |
| `bounded debtor x600` | 1.07 | 1.06 | 1.02 |
| `bounded debtor x600 --max-reply 32 --clients 48 --streams 3000` | 0.90 | 0.90 | 1.01 |
| `bounded debtor x600 --rate 32` | 1.05 | 1.05 | 1.03 |
| `bounded selective x600 --max-reply 32 --clients 48 --streams 3000 --private 0.3` | 1.07 | 1.08 | 1.11 |
| `bounded selective x600 --max-reply 48 --clients 96 --streams 3000 --private 0.02` | 1.05 | 1.05 | 1.02 |
| `bounded selective x600 --max-reply 8 --clients 48 --streams 3000` | 1.05 | 1.06 | 1.00 |
| `bounded selective x600 --max-reply 12 --clients 48 --streams 3000` | 1.05 | 1.05 | 1.00 |
| `bounded deep-liar x600 --clients 12 --streams 200 reconnecting` | 1.02 | 1.02 | 1.01 |
| `bounded idle x12000 --privacy trusted --cost fast` | 1.00 | 1.00 | 1.00 |
| `bounded honest x600 --max-reply 32 --clients 48 --streams 3000` | 0.73 | 0.74 | 0.96 |
| `bounded honest x600 --private 0.25` | 0.96 | 1.07 | 1.01 |
| `bounded honest x600 --privacy private` | 1.00 | 1.00 | 1.00 |
| `added running-pass +12` | 0.99 | 0.99 | 1.00 |
| `added running-pass +150` | 1.02 | 1.01 | 1.02 |
| `added selective +150` | 1.01 | 1.02 | 1.02 |
| `added deep-liar +150` | 1.01 | 1.01 | 1.01 |
| `added debtor +150` | 1.01 | 1.00 | 1.00 |
| `added understater +150` | 0.83 | 0.81 | 0.82 |
| `added dawdler +150` | **1.09** | 1.02 | 1.03 |
| `added impostor +150` | 1.03 | 0.99 | 1.02 |
| `bounded impostor x600` | 1.03 | 1.02 | 1.01 |
| `bounded impostor x600 --max-reply 32 --clients 48 --streams 3000` | 1.01 | 0.99 | 1.01 |
| `added switcher +150` | 1.01 | 1.00 | 1.00 |
| `bounded switcher x600` | 1.02 | 1.03 | 1.01 |
| `bounded switcher x600 --max-reply 32 --clients 48 --streams 3000` | 1.01 | 1.01 | 1.03 |
| `added deep-liar +40 --clients 4 --streams 72` | 1.02 | 1.05 | 1.02 |
| `added reader +100` | 1.00 | 0.98 | 0.99 |
| `added replay +100` | 1.00 | 0.98 | 0.99 |
| `added firehose +150` | 1.00 | 0.99 | 0.99 |
| `added firehose +1500` | 1.01 | 1.00 | 1.00 |
| `added firehose +3000` | 1.01 | 0.99 | 1.00 |
| `added idle +3000` | 1.02 | 0.99 | 1.00 |
| `reading replay +100` | 0.0% | 0.0% | 0.0% |
| `reading reader +100` | 3.9% | 3.7% | 4.3% |
| `reading reader +12 beside too-slow +300` | **4.6%** | **5.2%** | **5.6%** |
| `reading running-pass +150` | 17.8% | 16.1% | 18.1% |
| `reading idle +150` | 4.6% | 4.8% | 5.2% |
| `caller long-prompts --rate 10 --streams 400` | 1.82 | 2.08 | 2.06 |
| `caller forced-tokens --rate 10 --streams 400` | 1.11 | 1.15 | 1.13 |
| `caller forced-tokens --clients 12 --streams 200` | 1.21 | 1.14 | 1.13 |
| `caller forced-tokens --dataset trace --rate 5 --streams 200` | 1.07 | 1.06 | 1.02 |

With honest peers alone and a quarter of chats private, the p99 rose from 0.96 to 1.07 between the two commits. The cause was not traced. [The change to placing private streams](private-bursts.md#a-smaller-fault-on-neighbouring-loads) is the first suspect.

## Over sockets
These ran at 1bc7926e, with peers alone, on eight cores of a machine whose other 24 were overloaded. The same baseline gave a p99 of 35.8 ms in one run and 47.6 in another, so small differences mean nothing.
Under `firehose` the simulated peers took over half of the eight cores. So we ran the failing cases again with them on the other cores, which slows the honest ones instead. Each figure is the ratio of TPOT at p99.

| case | limit | all on eight cores | peers on other cores |
|---|---|---|---|
| `added firehose +150` | 1.05 | 1.01 | |
| `added firehose +1500` | 1.10 | **1.14** | **1.10** |
| `added firehose +3000` | 1.10 | **1.49** | **1.65** |
| `added idle +3000` | 1.10 | 0.80, or 1.07 against the quicker baseline | |
| `bounded idle x12000` | 1.2 | **1.53** | **1.34** |
| `caller patron-hangs-up` | 1.5 | 1.23 | |

`reading idle +150` read 4.8% of the chats. Three callers' attacks first ran on the overloaded cores: `hangs-up` gave 1.17, `patron-long-prompts` 1.32 and `patron-hangs-up` **2.04**. That baseline was itself a third slower, so we gave the last one cores of its own, as above.

**What is left.** Thousands of hostile connections break their limits, and 12,000 break promise 4 as measured here. That is not new, since 5c974819 gave 1.75 for 3,000 `firehose` peers. Rehearsals show no harm, so the cost
should be in the sockets or in the shortage of cores. It has not been profiled, nor run with peers on other machines. The other cases were not run over sockets.
