# Bug 168: with very few peers, an anchor that returns gets no new streams

It was fixed later, as [bug 620](bug-620-returning-anchor-gets-no-streams.md).

## How it showed
With one peer and a light load, an independent check saw 20 of 20 streams go to one anchor after each of three restarts. An anchor that returns is
promised half of an even share. The simulation had hidden this, by switching its peers off before it applied the rule.

## Cause
Placement gives each stream to the anchor where it should be fastest, and in a quiet cluster that is [one with a good peer](../placing-by-tpot.md).

## What was tried
Nothing was built. Any rule that keeps this promise gives a sixth of those streams to an anchor with no peer, where they run at about half the speed.
`an_anchor_with_no_peers_runs_fewer_streams_at_the_peak_and_none_when_it_is_quiet` requires the opposite. No reply is slower than it would be with no peers.

## Test
`an_anchor_that_returns_to_a_quiet_cluster_with_one_peer_gets_its_share_of_new_streams` is expected to fail.
