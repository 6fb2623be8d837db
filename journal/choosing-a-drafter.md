# Choosing among a peer's drafters

**The problem.** A busy CPU anchor's pass takes a third of a second, and verifying a token costs so much that only likely ones pay. A 135M drafter
then has time for forty steps and is right too seldom. A copy of the target is right nine times in ten, but needs seconds for a prompt, and is of no use to a quiet anchor.

## The choice
The assignment already chose a window for each job by its value. It now chooses the drafter in the same way. These are rehearsed TPOTs at p50, in ms, on one anchor with
`cost-cpu-1.7b.json` and 1.5 peers of `fleet-drafters-slow.json` for each stream, or one peer for one stream. The seed was not used in tuning.

| streams | no drafts | 135M only | 360M only | 4-bit target only | all three |
|---|---|---|---|---|---|
| 1 | 23.7 | 17.1 | 23.7 | 23.7 | 18.2 |
| 8 | 36.3 | 24.4 | 29.7 | 36.3 | 24.1 |
| 32 | 81.1 | 59.5 | 57.8 | 78.5 | 58.4 |
| 128 | 264.7 | 205.2 | 199.6 | 192.8 | 188.2 |

At 128 streams, turning one thing off at a time gave:

| without | p50 | p99 |
|---|---|---|
| nothing | 188.2 | 201.4 |
| a second stream on a peer | 188.1 | 201.1 |
| a small drafter that covers on the same peer | 189.2 | 203.7 |
| learning what a window costs | 188.6 | 201.7 |

So nearly all the gain is from the choice itself. A reply lasts a minute there, and a prefill two seconds. With the long prompts of `trace` at 32 streams, covering on the same
peer was no better either: 146 ms with it and 142 without.

## Learning about a drafter
**Pooling what all peers have shown under one file's digest** was not built. It would make estimates quicker, but a peer could then borrow a good model's record by naming it, or spoil that record.
So each drafter of each peer is measured alone, and the evidence of failure belongs to the peer.

That leaves a trap. A probe's questions are harder than real text, so the first drafter to be used looks better than all the others. An untried drafter is therefore expected to beat its
probe by as much as the peer's most used one did. It also starts from that one's record of delivery, so a new label is no fresh start.

**A window's cost** is learnt for the whole anchor, since one peer sees too few windows. It is measured against a drafter's accuracy on whole texts alone. Against an accuracy that had itself been
corrected for windows, only the product of the two would be known. An estimate never rises above its starting value, because peers with the anchor's own model could make windows look free.
That is too gloomy for short prompts, on which real small drafters lost only 5%.

## The formula for a peer's yield
The old formula wasted half of any drafter's steps, so it undervalued a slow and nearly perfect one. A real tree was grown against a fixed threshold for 288 combinations of agreement,
steps a pass and threshold. The error below is the root mean square of the logarithm of tokens a pass.

| formula | error in the tokens that are ready for a pass |
|---|---|
| the old one | 0.20 |
| the same, with wasted steps in proportion to errors | 0.18 |
| a limit in proportion to the odds, approached exponentially, with four fitted constants | 0.05 |

The product uses a rounded form of the last. The tokens that a peer has ready hardly depend on the threshold, which I had not expected: what one pass leaves unverified is there for the next.
The fit put the ceiling on accepted tokens near 0.45 of the odds. At 0.6 teams form sooner, which was 1% faster at 8 and 32 streams.

## What real peers showed
Simulated peers had hidden three faults.

- **An honest 135M failed 5 probes of 12** against the 1.7B. It averages 0.42 on the probe's questions, and the pass mark was 0.4. The mark is now 0.2.
- **A step was timed once.** Probes that overlapped the loading of a model were three times too slow, and those drafters were never used. Free peers are now timed again.
- **A second leaf is almost free**, since a step waits for memory. A peer now times its steps, and widens its tree to suit. Where a leaf costs 0.12 of a step, that gave 2 to 9% more net tokens.

A peer also used to hold its steps until 14 ms before the pass was expected to end. A pass of 300 ms can end more than that too soon, so it now holds them for four fifths of the pass.

With real peers on other machines, honest ones were quarantined as unresponsive 176 times in four minutes. Two ways for that to happen were then closed. A peer whose held steps miss a pass now holds
none for the next, and a peer that is far ahead still answers each order. That run has not been repeated, and a large drafter's slow prefill may be a third cause.

## A wrong turn
At first every figure was 5% worse than before, and I searched the assignment for the cause. An edit had dropped the line by which the stand-in counts a window's skipped tokens.
Printing the tokens delivered for each kind of job showed it at once. A test now checks that a drafter with a window is mostly right.
