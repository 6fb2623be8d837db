# Bursts of private prompts

Every figure before [the last section](#the-real-cause) came from a rehearsal that had a bug.

**The problem.** An independent check rehearsed 48 clients with replies of 16 tokens, hidden lengths, 30% private chats and `selective` peers. For the same arrival times, TPOT at p99 was 1.36 times that with no peers.
It was 1.32 even when no draft was verified, so the cause had to be placement.

## Two causes
Prefill takes 40% of the time in that load, so the slowest replies are those that meet a burst of prompts. With no peers, each prompt goes to the anchor that is least busy with prefill. Two rules took that choice away:

- A private prompt had to go to a host, however many prompts were waiting there. There was often only one host, even when gathering gained nothing, because ties went to the fewest.
- An open prompt avoided an anchor whose measured speed-up was 3% under the mean. Among short replies, that measurement is mostly noise.

## The options
Each figure is TPOT at p99, divided by that with no peers. The rows do not all start from the same build.

| placement | seeds | mean | worst | kept |
|---|---|---|---|---|
| as it was | 6 | 1.18 | 1.34 | |
| gather only for a gain | 6 | 1.20 | 1.34 | yes: it takes 4% off the p99 with no peers |
| never gather | 4 | 1.10 | 1.12 | no: gathering is what speeds up private streams at the peak |
| a private prompt avoids a host that is busy with prompts | 6 | 1.14 | 1.25 | yes |
| that, and an anchor is behind only if its passes are longer too | 8 | 1.13 | 1.36 | yes |
| those, and gathered prompts may add at most a tenth to a pass | 8 | 1.09 | 1.20 | no |
| those, with bursts priced into the number of hosts instead | 8 | 1.06 | 1.12 | yes, weighted by how short replies are |
| no preference at all where prefill is heavy | 8 | 1.15 | 1.18 | no: nine of placement's tests failed |
| that, and no anchor is ever behind | 4 | 1.05 | 1.08 | no: that rule guards clients that ask again |

With a fixed weight, the price of bursts also stopped the gathering of long replies that had merely arrived together. It now grows with the share of the running text that is new each second.

## What was left
The final build was run with two seeds. The one that had given 1.36 passes, but another gives 1.203, so promise 4 is still broken. Two stricter rules against gathering left that figure exactly as it was, so there is a third cause.
After a later change to the peers' side, the first seed gave 1.30 again. So its pass was luck, and both tests are marked as expected to fail.
Widening the margin by which an anchor is behind, from 3% to 10%, gave 1.27 and 1.24. The next suspects are the noisy measurement in `Gains::on`, and that a private stream's estimate ignores open streams even when every anchor is a host.

## Wrong guesses
- That `Gains::fit`, which assumes that peers help, was to blame. Once ties went to all the anchors, the same load with no drafts gave 1.005.
- That the larger chunks of prefill which come with drafts were the second cause. Without them the mean was still 1.13.

## The real cause
We then logged every offer that placement compared, around the slowest replies. Each anchor seemed to run about 450 streams, although there were only 48 clients.

The rehearsal ended a reply of hidden length with `length`. The ledger refuses that before `max_tokens`, and the rehearsal ignored the alarm. So no stream ever ended in the ledger. Placement took the replies
for long ones, gathered the private ones, and multiplied every difference in speed-up by a load that did not exist. A real anchor ends such a reply with `stop`, so real clusters never had this fault.

The rehearsal now does the same, and panics if the ledger refuses an append. With that change alone, seeds 1 to 12 gave a mean of 1.035 and a worst of 1.087. The two tests' seeds gave 1.02 and 1.04.
Their limits, loads and seeds are unchanged. Eight rules had been tried without once looking at their input.

### A smaller fault, on neighbouring loads
Fifteen further loads, of 6 to 96 clients with replies of 4 to 48 tokens, all stayed under 1.2 with four to twelve seeds each. But two reached 1.17 and 1.18. In the first, ignoring all speed-ups gave 0.95, so placement was the cause.

A private stream was placed by the anchors' private streams alone, since open ones make way on a host. When every anchor is a host they have nowhere to go, so it could land on the anchor that peers had crowded.
Each figure is the mean over seeds 1 to 6 of TPOT at p99, divided by that with no peers, with the worst in brackets. Peers are `selective`, and 30% of chats are private.

| when every anchor is a host, a private stream | 16 clients, 16 tokens, own drafts too | the same, 32 tokens | 32 clients, 8 tokens, peers alone |
|---|---|---|---|
| counts only private streams, as it did | 1.05 (1.17) | 1.05 (1.11) | 1.11 (1.18) |
| is placed like an open one (87846886) | 0.99 (1.10) | 0.98 (1.01) | 1.07 (1.10) |
| **counts open streams as private ones** | 1.01 (1.09) | 1.03 (1.07) | 1.07 (1.15) |
| does that, and also avoids an anchor that is behind | 1.03 (1.09) | 1.04 (1.12) | 1.09 (1.15) |

The second row is the best here, but it credits a private stream with the open streams' peers. That draws it to the one anchor with no private stream, which failed the test of gathering at the peak. We kept the third.
It changes nothing for a load with no private chats, or while private streams are gathered.

"No anchor is ever behind", the best row of the first table, was a false lead. On the first load above it gave a mean of 1.08 and a worst of 1.24 over nine seeds.
