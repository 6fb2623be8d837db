# Bug 1550: with a model that prefills slowly, a lost site pauses replies for over 8 s

## How it showed
A cell of six lost one of its three sites at the peak, at the cost of a mixture of 30B weights. Some replies paused for over 10 s, and new requests got 429 meanwhile. No token was lost or changed. [On separate machines](../a-state.md#the-loss-of-a-site) the longest pause was 13.3 s.

## Cause
KV blocks never cross sites, and each anchor's standby is its neighbour on the same site. So the four anchors that are left must prefill 267 streams of about 550 tokens.
That is 37,000 tokens for each, which takes 2.3 s at the reference cost, and 7.4 s at this one. Noticing the loss and decoding the other streams come on top.

## Options
None has been built. No order of work can help, since the last stream waits for all the prefill.

| option | what it would cost |
|---|---|
| mirror each stream to another site | about 2 Gbit/s between sites for each anchor, if the cache weighs what an 8B model's does |
| have another site prefill ahead, as it does for an anchor that is alone on its site | every token is computed twice, which slows all replies |

## Test
`at_the_cost_of_a_large_mixture_a_lost_site_pauses_replies_for_under_8_s`
