# Bug 121: a few private chats crowded the streams that peers failed onto the other anchors

Placement was the cause under the load that first showed it. Under [a heavier one](#the-heavier-load), the scheduler was.

## How it showed
An independent check of [bug 70](bug-70-private-chats-and-selective-peers.md) rehearsed 96 clients with replies of 48 tokens and `selective` peers. TPOT at p99 was 1.04 times that with no peers,
but 1.34 and 1.39 times for two seeds once 2% of the chats were private. With [bug 120](bug-120-drafts-in-the-prefill-pass.md) fixed, three seeds gave 1.16, 1.19 and 1.21.

## Cause
An anchor that ran a private stream was given no credit for its peers, from the moment that the stream arrived. The better that peers draft for most chats, the more new streams
therefore went to the other anchors, and they went in a burst. A stream for which peers draft nothing bears all those prompts. Its slack does not show that, since slack compares with the same anchor's passes.

## What was tried first
A private stream made its anchor seem at most 1.2 times slower. The same three seeds then gave 1.07 to 1.12, but an independent check found two seeds of eight that gave 1.35 and 1.41.
A limit of 1.0 mended those, and failed `peers_are_not_blamed_for_the_speed_of_streams_that_they_may_not_see`.

## Fix
Both parts are in `ledger/src/placement/tpot_estimate.rs`.
- A private stream lowers its anchor's speed-up only by its share of the streams, and as far as the anchor is measured to gain less from drafts. So the estimate changes gradually. The limit of 1.2 stays.
- A new stream avoids an anchor whose passes are over 5% longer than the mean because of prefill, however good its peers look. That is what promise 4 leaves beyond a stream's slack of 14%.

The test's two seeds and ten others now give 1.04 to 1.12 at p99. That is a measurement, and no bound has been proved.

## Test
- `a_few_private_chats_do_not_crowd_the_streams_that_peers_fail_onto_the_other_anchors`
- `a_few_private_chats_crowd_no_stream_with_another_seed_either`
- `peers_draw_only_a_little_more_than_their_anchors_share_of_the_prompts`
- `a_few_private_chats_crowd_no_stream_among_200_clients`
- `an_anchor_that_left_the_drafting_to_peers_takes_it_up_again_when_they_fail`
- `a_busy_anchor_takes_up_drafting_although_one_pass_can_read_only_a_few_of_its_texts`
- `streams_with_no_slack_have_all_that_the_anchor_drafted_for_them_verified`

`scripts/attacks` has this load too.

## Cost
Where honest peers help much, private streams share their anchor with more streams, and so gain less. This was not measured, but `private_streams_gain_too_since_their_anchor_runs_fewer_streams` still passes.
An anchor that has most of the good peers gets less of a burst of prompts than it did.

The anchor's own drafts have a smaller reserve against wrong costs while a stream is out of slack. At first they had it in every pass, and the figures in this file were measured then. It makes [bug 245](bug-245-own-drafts-that-turn-costly.md) worse. The later changes, with that of bug 220, moved TPOT by under 1% at p50 and p99 in rehearsals of one seed.
Those were the peak with no peers, with 600 and with slow ones, and a quiet hour with and without peers.

## Independent check
Three more seeds of the first load gave 1.06 to 1.10. Other loads stayed under 1.1 too: two and five anchors, a fast model, 24 clients, and tiny or mixed lengths.
But with 200 clients and 5% of the chats private, two seeds of fifteen gave 1.22 and 1.24, which breaks promise 4. One of them gave 1.02 with no private chats, and 1.08 over a run three times as long.
So the slow replies came in a short spell.
A build from before this fix gave up to 1.19 for the same fifteen seeds, and both builds averaged 1.08.

## The heavier load
A record of every pass showed two such spells. Each held one anchor for about 7 s, and began when many of its streams ran out of slack together.

- **The anchor drafted in vain.** A stream with no slack may count on what the anchor's own drafts will save. But the reserve against wrong costs left only a tenth of that for verifying them.
  The anchor drafted for 75 streams in 16 ms, and then verified 30 tokens, so the streams fell further behind. Now, while a stream is out of slack, a pass may spend on the anchor's own drafts half of what one level of them
  should save (`speculation/src/scheduler.rs`). Peers' drafts keep the whole reserve.
- **The anchor could not begin to draft.** Peers had served all its streams, so its draft model had read none of their texts. One draft pass has time to read only a few, and those few never repaid its fixed cost.
  Now a draft pass that begins a text is judged by what all the streams would gain once they have been read (`scheduler/draft_passes.rs`). The waste cap still bounds what its drafting can lose, and slack bounds its reading.

These are rehearsals of 200 clients with 5% of the chats private, from seed 505 on. The figure is TPOT at p99, divided by that with no peers.

| | seeds | how many gave over 1.2 | the worst |
|---|---|---|---|
| before | 16 | 3 | 1.25 |
| with the fix of [bug 220](bug-220-liars-slow-one-anchor.md) | 16 | 3 | 1.27 |
| and the first change | 16 | 1 | 1.24 |
| and the second | 32 | 0 | 1.12 |

With the second change but not the first, the worst TPOT at p99 of the 32 seeds was 74 ms, against 66 ms with both. No bound has been proved.
Any change to the scheduler moves the spells to other seeds, so the two unit tests guard these changes better than the rehearsals do.

An independent check switched off each of the two changes, and its unit test failed. The second was not a whole cure: an anchor could still be too slow to take up drafting ([bug 244](bug-244-anchor-takes-up-drafting-too-late.md)).
The first made [bug 245](bug-245-own-drafts-that-turn-costly.md) worse. [Bug 220](bug-220-liars-slow-one-anchor.md#independent-check) lists what else was rehearsed.
