# Bug 121: a few private chats crowded the streams that peers failed onto the other anchors

This is only partly fixed, and is still open.

## How it showed
An independent check of [bug 70](bug-70-private-chats-and-selective-peers.md) rehearsed 96 clients with replies of 48 tokens and `selective` peers. TPOT at p99 was 1.04 times that with no peers,
but 1.34 and 1.39 times for two seeds once 2% of the chats were private. With [bug 120](bug-120-drafts-in-the-prefill-pass.md) fixed, three seeds gave 1.16, 1.19 and 1.21.

## Cause
An anchor that runs a private stream is given no credit for its peers. The better that peers draft for most chats, the more streams therefore go to the other anchors.
A stream for which they draft nothing bears that crowd, and its slack does not show it, since slack compares with the same anchor's passes.

## Fix
A private stream makes its anchor seem at most 1.2 times slower. The same three seeds then gave 1.07 to 1.12.

The limit was chosen by rehearsal, and the p99 varies much with small changes: one run with a limit of 1.1 gave 1.22, and one with 1.3 gave 1.27. So this lowers the risk, and proves no bound.

## Test
`a_few_private_chats_do_not_crowd_the_streams_that_peers_fail_onto_the_other_anchors`

`a_few_private_chats_crowd_no_stream_with_another_seed_either` is expected to fail.

`scripts/attacks` has this load too.

## Cost
Where honest peers help much, private streams share their anchor with more streams, and so gain less. This was not measured.

## Independent check
Of eight other seeds, two broke promise 4 at p99, with 1.35 and 1.41 times, and the rest gave 1.08 to 1.19. The first of them gave 1.06 with no private chats.
With a limit of 1.0, the four worst gave 1.00 to 1.15, and `private_streams_gain_too_since_their_anchor_runs_fewer_streams` still passed. But `peers_are_not_blamed_for_the_speed_of_streams_that_they_may_not_see` fails with that limit, so it has not been adopted.
