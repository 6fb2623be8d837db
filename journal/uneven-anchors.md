# The evening's tail is between its anchors

**The problem.** In [the evening](the-evening.md), real replies took 294 ms a token at p50 and 352 at p99. Its rehearsal gave 276 and 294. So most of the real tail had a cause that rehearsals lacked.
The logs pointed to it. One anchor had 16 peers while the others had 59 and 68. In each set, one anchor ran half as many streams as the others, and `status` called it 1.9 to 2.9 times as slow.
A short run on three new machines showed both again: 2, 14 and 4 peers, and a slowness of 1.5.

## Making a rehearsal show it
Rehearsed anchors differed from real ones in three ways. They reported no speed to the ledger, they did not time any passes before they served, and their machines were all alike.
They now do the first two. For the figures below, the three machines took 0.9, 1.0 and 1.1 times the measured passes, each drifted by 10%, and single passes varied by 15%. Peers drafted 28 tokens a second, as the real ones had.

That rehearsal gave 294 and 340 ms with drafts, and 353 and 399 without. The real figures were 294 and 352, and 358 and 424. Its anchors ended with 107, 22 and 15 peers.

## Three causes
1. **Real peers had no drafting power.** A peer was ranked for a pass one and a half times as long as the model's shortest. A mixture takes 40 ms for one token and 470 for a usual pass, and a real peer takes 35 ms for a step.
   So most ranks were under the least at which a peer is sent to another anchor. The few that passed it were sent away again and again. Peers are now ranked for a pass of 16 streams.
2. **An anchor seemed slow for having fewer streams.** Speeds were compared on a straight line through the pass of one token. A mixture's first 30 tokens cost far more than later ones, so a pass of 50 tokens seemed 1.3 times as slow as one of 140 on the same machine.
   That anchor was given fewer streams and peers, and seemed slower still. The line now bends by what the busy anchors' own passes show. That needs no new field in their reports.
3. **Real differences were ignored.** To hide that error and the noise of a mean over eight passes, a difference of up to 10 to 30% counted for nothing. The p99 was then the slowest machine's.
   The mean now covers at least 32 passes, and only 2% is ignored between anchors at like loads.

## What each gains
These are TPOTs in ms, as means of four seeds, with 300 replies each.

| changes | with drafts, p50 | p99 | no drafts, p50 | p99 |
|---|---|---|---|---|
| none | 287.7 | 347.7 | 353.7 | 395.3 |
| ranks | 282.9 | 318.9 | | |
| ranks, and a mean over 64 passes | 282.0 | 315.3 | 357.0 | 407.3 |
| ranks, and the bend | 279.1 | 316.7 | 358.4 | 389.1 |
| all three | 280.6 | 314.3 | 356.7 | 390.2 |
| those, and only 3% ignored | 279.4 | **300.7** | 356.7 | **375.8** |
| speeds not compared at all | | | 362.2 | 415.5 |

The bend and the longer mean gain little by themselves. They are what lets a small difference be believed.
**The arm with no drafts gains too,** so the speed-up at p99 rises only from 1.14 to 1.25, while the p99 itself falls by 14%.

Four fresh seeds then compared the starting point with these changes, [the wider trees](the-ceiling.md#peers-lose-the-token-that-they-did-not-foresee) and [the one factor for a machine's speed](one-model-of-cost.md) together.
With drafts, the p99 fell from 341 ms (318 to 366) to 287 (282 to 298), and the median from 286 to 267. With none, the p99 fell from 388 to 372. So the speed-up at p99 rose from 1.14 to 1.30.

## What made no difference
Each of these was within the seeds' own range, of 297 to 307 ms.

- A mean over 24 passes, or over 160. We took 32, so that a machine which really slows down is noticed sooner.
- Ignoring 1% in place of 3%. We took 2%.
- Using the bend in the estimate of TPOT and in the shares of peers too. Only the comparison of speeds has it.
- Giving a new prompt less weight, and never avoiding an anchor for its measured speed-up.

## What is left
The slowest of those machines is 1.22 times as slow as the fastest, and is reported as about 1.35. So it gets slightly too few streams.
No rehearsed stream migrates, so only [the real evening](the-evening-in-0.5.md) shows what migration adds or costs.
