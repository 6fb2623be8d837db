# Bug 68: liars that reconnected switched off an anchor's own drafts

## How it showed
An independent check rehearsed a quiet hour with 600 `deep-liar` peers that reconnect every second or two. TPOT at p99 was 22.9 ms, against 10.2 with no peers.

## Cause
Peers' drafts and the anchor's own shared one waste cap. The anchor drafts only while the cap holds a pass's worth of credit, but peers' drafts could spend whatever it held.
So once the credit had dipped, a trickle of lies kept it down for good.

## Fix
There are two caps. One pays for the drafts that the anchor would have with no peers, and earns what those save. The other pays for everything that depends on a peer's token,
including what the anchor drafts after one. It is also charged a token for each stream whose only drafts were a peer's wrong ones, since the anchor might have drafted there.
While the peers' cap is low, the anchor drafts as if it had no peers. A token that the anchor has drafted too is no longer held to a peer's depth.

## Test
- `liars_that_keep_reconnecting_do_not_stop_an_anchors_own_drafts`
- `peers_whose_drafts_are_always_wrong_leave_the_anchors_own_drafts_their_credit`

`scripts/attacks --self-draft` has the fleet too.

## Cost
Each cap tolerates a loss of 2% of a pass's fixed cost, so the two together tolerate 4%.

## Independent check
With the fix switched off, both tests failed. Nine further rehearsals of reconnecting peers, with six behaviours and with other seeds, loads and costs, gave at most 1.05 times at p99.
