# Bug 1420: the cap on chats came on late

It was found in [the comparison of the arms](../arms-compared.md).

## How it showed
In `sibling`, peers add nothing to the anchor's own drafts, so they should read one chat in fifty. One class of them read 30% of 3,043 chats.

## Cause
The anchor predicted that these peers gain 7 to 10%, because it took every token that the best of them could yield to be accepted. Streams accept half to seven tenths of that. Its measurements took over a minute to undo the error.

## Fix
The prediction counts seven tenths of those tokens, and so finds a gain of about 1%. [The journal of the cost model](../one-model-of-cost.md#what-peers-gain) has the measurements.

## Cost
Peers whose gain is near 3% are rested more often. A new anchor still shows peers its chats for about 200 passes at a steady load, since new peers are underrated.

## Test
`after_a_minute_peers_that_add_nothing_to_own_drafts_read_one_chat_in_fifty`, over four seeds.
