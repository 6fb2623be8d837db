# Bug 1: the test with a real model waited for lies that never came

## How it showed
`long_prompts_equal_the_oracle_through_batching_a_lying_peer_and_a_killed_anchor` hung in one of four runs of `scripts/test`. After five
minutes the liar's anchor had run no pass.

## Cause
The test was wrong, and placement was right. The test sent three requests at a time with one prompt, and assumed that one would reach
the liar's anchor. With each anchor's passes printed, one run of twelve put all three on another anchor, and every later round
went there too. That anchor had the prompt cached and a proven peer, and in this test a pass costs the same for any number of streams. So
any other choice would have been slower. An idle anchor does get streams once the others are busier.

## Fix
The test drains two anchors at first, and all three peers join the third, so each of them has a stream to draft for. It resumes the two
before the kill. Its requests, limits and assertions are unchanged.

## Test
The test itself, and `an_anchor_is_left_idle_only_while_streams_are_faster_beside_their_cached_prompt` for placement. The test passed 24
of 24 runs, two at a time on two cores of a busy machine.

## Independent check
The diagnosis fits the code, and no assertion or limit was changed. All three peers now share one anchor, so the kill may hit an anchor that has none, which the test never required.
It passed three runs of three on two cores, and its whole story is under one time limit.
