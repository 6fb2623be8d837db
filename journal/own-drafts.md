# The anchor's own drafter

An anchor now runs the cluster's draft model itself, and the scheduler prices that as it prices peers' drafts. Private streams get drafts,
a stream has drafts while its peer is still prefilling, and an anchor with no useful peers is still faster than one with no drafts. The hard
part was not the pricing. It was three ways in which the two hard limits kept the drafter from ever getting started.

**The problem.** The p99 belongs to the streams that get no drafts. With 2% of chats private, the p99 at the peak was 53 ms, against 47.5
with no peers. An anchor that drafted for itself had no such streams. But that drafter was a comparison arm that only the stand-in could run.
It drafted a fixed chain for every stream, and beside peers it made the peak slower (1.37 / 1.30, against 1.43 / 1.33 for peers alone).

Figures are milliseconds a token at p50 / p99. They are rehearsed in virtual time, as means of two or three seeds, unless they say otherwise.
Rehearsals now charge for exports and for the time between passes. At the reference cost, real runs on 8 cores are 1 to 4% slower, and 9% with
2,400 slow peers. At the fast cost they are far slower with peers, since a rehearsal charges nothing for messages. With no drafts, `peak` takes
46.7 / 49.3. [The results](../docs/results.md) have the real runs.

## The design
One pass of the draft model adds one level to the trees of the streams in it. Before each pass of the target model, every decoding stream
*bids*: for each open place in its tree, the chance of reaching it, times the chance that no peer's token is right there, times the draft
model's accuracy, times the stream's weight. The costs of verifying, drafting and prefill are subtracted, at the weighted tokens that all
streams lose for each second. A draft pass runs if the bids cover its fixed cost. This repeats until no pass pays.

Nothing in that rule mentions privacy, a poor pool or a slow peer. Those cases differ only in what the tree already holds. The draft model
has a cost model and a reputation of its own, which are the same types that the target model and the peers have.

- **Prefill** is spread over the passes for which the stream is expected to need the anchor: all of them if it has no peer, and otherwise
  those until its peer is ready. The window is chosen by the same sum.
- **A team of peers is told what the anchor has drafted**, and goes on from there. That took a quiet hour from 8.46 / 9.42 to 8.17 / 9.10.
- **Beside a ready peer, the anchor's gain is not discounted.** With the old weights and placement the two took turns at doing the same work, and
  `trace` at 14 a second went from 18.2 / 32.0 to 21.7 / 41.1. Counting only 0.6 of the anchor's gain cured that (aae71af), but at the fast cost it
  kept the anchor from taking over when it should: 14.0 / 16.0, against 13.4 / 15.2 for the anchor alone. With the final weights no discount is
  needed: 18.1 / 28.8 on the trace, and 13.1 / 14.7 at the fast cost.

## Getting started under the hard limits
Each of these looked like a wrong price at first, and was found by printing the limits pass by pass.

| version | anchor alone, `peak` | what was wrong |
|---|---|---|
| each draft pass limited to a tenth of the least slack, as verifying is (537340c) | 45.7 / 53.7 | A draft pass has a fixed cost of 3 ms. A tenth of a new stream's slack barely covers it, so no stream got drafts, so none earned slack. With a draft model that costs over 14% of the target, it never ran at all. |
| half of the least slack | 41.5 / 53.5 | Verifying was still held to a tenth, so most of what was drafted was thrown away. |
| the tenth taken of the slack to promise 4 (1.2), and not to the tolerance (1.14) | 36.1 / 41.4 | It worked at `peak`, but not with long prompts: 93 / 118 at `trace-peak`, which is no gain. |
| no draft pass until the waste cap is half full | 43.9 / 48.9 | Prefilling 130 streams costs more than the cap can hold. The drafter stopped halfway, and the streams that it had read were gone before the cap had refilled. |
| the draft model's prefill not charged to the cap; a round begins only with one pass's worth of credit | 37.9 / 46.7 | One stream at zero slack held every pass to 4 ms of drafts, for half a minute. It had begun when the anchor was quiet, so by the clock it was not behind, and its weight was low. |
| a stream that is out of slack gets the greatest weight | 36.5 / 40.5 | This is the design. `trace-peak` takes 76 / 92, against 94 / 114 with no drafts. |

The old drafter, which obeyed neither limit, took 35.4 / 37.7 on real processes. So the hard limits and the
general rule cost an anchor that has no peers about 3% at p50 and 7% at p99 at `peak`.

Prefill may stay outside the waste cap because it cannot be repeated: each text is read once, whatever the drafts turn out to be worth. It
is still charged to every stream's slack.

## Weights
The old weight was the sixth power of a stream's TPOT against the mean. It let a long reply drift 15% behind before it noticed, so private
streams were served only when they were already in the tail. The new one adds a term that grows e-fold with every ten *tokens* by which a
stream trails one that is 10% slower than typical.

| | old weights | new weights |
|---|---|---|
| `peak`, peers alone | 31.3 / 35.6 | 31.6 / 35.4 |
| `trace-peak`, peers alone | 72.3 / 92.0 | 69.3 / 85.2 |
| `private` at 2%, both, before placement knew of it | p99 47.9 | 34.6 / 37.5 |

Without the allowance of 10%, half of all streams count as urgent, and `trace-peak` falls to 76.3 / 97.8. With three tokens in place of ten,
noise decides the weights, and it was worse everywhere. The typical TPOT is the median over accounts, since 24 streams of forced tokens from
one key had made every other stream seem far behind.

The price of a delay had been counted from the mean tokens a pass, while gains were counted by weight. The two disagreed whenever a few
fast streams raised the mean, and the anchor alone fell to 37.1 / 51.2. Both are now weighted.

## Choosing peers
Two ideas came from experiments on the last version, in another form.

- A peer's value to a stream is the share of its *time* that it saves, `t / (1 + t)` for `t` tokens a pass, and no longer the logarithm of its
  speed-up. The first token a pass matters most, so peers are spread more evenly. This alone took `peak` from 31.9 / 36.2 to 31.2 / 35.2. It also
  ended the harm from 150 peers that start late (p99 40.9 to 36.4), with no rule about them.
- A peer is expected to stay for 0.4 of the rest of a reply, and not for all of it. That favours small windows, which start sooner.

Asking more of each draft token than break-even, and more hysteresis in moving peers, gained nothing.

## Unfairness
- **Peers that draft for three chats in four.** The new weights made this worse, from 39.2 to 44 ms at p99. A stream that had been let down
  grew urgent, and took the best-looking peer from another stream, which was the next of the same kind. Each was replaced on a doubt, and so was
  never quarantined. Expecting less of a peer that had yet to deliver did not help (43.7), nor did capping a peer's worth (42.6). Quarantining a
  doubted peer that has given its stream nothing did: 35.8, against 35.4 with no such peers.
- **Forced tokens.** I expected the harm to be the length of the passes, and planned to divide each pass's drafts between accounts. But the
  weights already gave the attacker's streams a hundredth of the usual weight, and the harm *grew* for as long as the attack lasted. The cause was
  that peers were judged on those streams. No peer can keep up with 32 forced tokens a pass, so one after another lost its reputation. Peers are
  now not judged on a pass that has or follows forced tokens.
- **Long prompts.** An account's share of prefill was right on average, but came as a 0.5 s pause every 2 s, which a short reply felt in full.
  Prefill beyond the account's burst is now spread evenly over the passes. On real processes the harm was still 2.9 / 3.1 times. Timing the pass
  loop showed the model's thread waiting 13 ms a pass for a core: the attacker, on the same 8 cores, wrote a new 8,000-token prompt after each of its
  250 refusals a second. It now sends the refused prompt again, and the harm is 1.3 / 1.3. So part of the earlier figure was never the anchor's.
- **Readers beside peers that are too slow.** Peers that could never be tried still counted towards the share of chats that newcomers may read.
  They now wait in a reserve that does not count.

## Promise 4 against an anchor that drafts for itself
The two hard limits compare with *no drafts*. By default an anchor with no peers is much faster than that, so the promise has to be checked
against it by `scripts/attacks --self-draft`. At 993ebbe three cases broke it, and one also broke it with peers alone. Figures are the p99 over that with no peers.

| 600 hostile peers | at 993ebbe | at 702bd48 |
|---|---|---|
| that earn trust, lie and reconnect, at the peak | 1.28 | 1.02 |
| that draft for three chats in four, with replies of 48 tokens | 1.58 | 1.14 |
| the same with replies of 32 tokens | 1.25 | 1.09 |
| the same, and the anchor does not draft | 1.24 | 1.12 |

On real processes, the last three cases gave 1.08, 1.10 and 1.19 at 702bd48, in one run each.

- A stream that peers had starved of slack barred all drafts, including the anchor's own, which were its only cure. It may now count on those.
- Perfect drafts ended a short reply in one pass, so three clients in four asked again at once, and the fourth bore their prefill. Lowering the
  tolerance did nothing (46 to 45 ms). Limiting prefill by slack worked, but tripled the p99 of TTFT. Verifying a peer's draft only six deep
  costs honest peers nothing measurable in a quiet hour. It will cost something where passes are very long and peers very good.
- Those peers also drew bursts of prompts to their anchor, since placement divided prefill by the anchor's speed-up. It no longer does, unless
  private streams are running: there the change cost 1.4 ms at p99. That exception is not principled, and this attack has not been tried beside private streams.

## Rules that were deleted
Each was switched off in rehearsals of five to eight scenarios, and went if no figure moved: the premium that a team had to promise, the ceiling on a
token's chance, the lower weight of a stream with no peer, the second rule for slack, and the discount beside a peer. Two others failed that test
and stayed. Counting every named constant outside the KV cache, the scheduler and the peers had 103 before this work and have 101 now, with a
new source of drafts among them. That is fewer, but only just.

## What is left at the peak
With peers, an anchor's model waits 2.6 ms between passes of 66: 1.5 ms to score the peers' trees, 0.5 to plan, and 0.6 for threads to wake. With no
peers it waits 1.2. Scoring could run during the next pass, which should gain about 1%. Passes are a third as long at the fast cost, where this
and the peers' messages use up the whole gain on 8 cores, and the scheduler does not price either.

## Untangling first
Before any of this, the scheduler was restructured with no change of behaviour (1c35644): a stream's phase became one enum, the pool was split
into peers, an index, probes, trials and each stream's drafters, seconds got a type, and the constants were gathered in one file. Rehearsals of
every arm gave identical output before and after.
