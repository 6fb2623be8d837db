# Bug 121 (open): a few private chats crowd the streams that peers fail onto the other anchors

This is fixed for the load that first showed it, and still open for a heavier one.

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
- `a_few_private_chats_crowd_no_stream_among_200_clients`, which is expected to fail

`scripts/attacks` has this load too.

## Cost
Where honest peers help much, private streams share their anchor with more streams, and so gain less. This was not measured, but `private_streams_gain_too_since_their_anchor_runs_fewer_streams` still passes.
An anchor that has most of the good peers gets less of a burst of prompts than it did.

## Independent check
Three more seeds of the first load gave 1.06 to 1.10. Other loads stayed under 1.1 too: two and five anchors, a fast model, 24 clients, and tiny or mixed lengths.
But with 200 clients and 5% of the chats private, two seeds of fifteen gave 1.22 and 1.24, which breaks promise 4. One of them gave 1.02 with no private chats, and 1.08 over a run three times as long.
So the slow replies seem to come in a short spell. Its cause has not been traced, and no fix has been tried.
A build from before this fix gave up to 1.19 for the same fifteen seeds, and both builds averaged 1.08.
