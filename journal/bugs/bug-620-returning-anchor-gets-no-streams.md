# Bug 620: with few peers, an anchor that returned got no new streams

## How it showed
It was a known issue, first recorded as [bug 168](bug-168-returning-anchor-gets-no-share.md).

## Cause
Placement gives each stream to the anchor where it should be fastest, and in a quiet cluster that is one with a good peer.

## Fix
For ten minutes after it returns, an anchor with under half of another's drafting power gets the next open stream whenever it would otherwise fall below half of an even share. A lasting rule was not built, since it would slow a sixth of a quiet cluster's replies for good.

## Test
`an_anchor_that_returns_to_a_quiet_cluster_with_one_peer_gets_its_share_of_new_streams`, which was expected to fail.

## Cost
With three anchors, one stream in five runs without peers' drafts during those minutes.
