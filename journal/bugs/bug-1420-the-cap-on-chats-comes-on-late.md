# Bug 1420: the cap on chats comes on late

This bug is open. It was found in [the comparison of the arms](../arms-compared.md).

## How it shows
In `sibling`, peers add nothing to the anchor's own drafts, so they should read one chat in fifty. One class of them read 30% of 3,043 chats.

## Cause
The anchor first predicts that these peers gain 7 to 10%. Its measurements take over a minute to bring that under the 3% at which the cap comes on.

## The cure to try
Find why the prediction is high for slow peers, or let the first measurements count for more. [Capping at once](../when-peers-pay.md) was tried, and lost the peers' gain in `trace-peak`.

## Test
`after_a_minute_peers_that_add_nothing_to_own_drafts_read_one_chat_in_fifty` is expected to fail. It allows the peers every chat of the first minute.
