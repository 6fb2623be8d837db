# Bug 254: a running gateway followed retired anchors that its folder listed

## How it showed
A check of [bug 167](bug-167-gateway-misses-every-replacement.md)'s fix put an old list of anchors in a running gateway's folder, as restoring a backup does. The retired anchors on that list were serving as a
[second cluster](bug-138-retired-anchors-with-no-record.md). At the next outage the gateway dialled them and took their word, so it would have answered from their old ledger.
Their list of anchors then made it ignore the real ones for good. [The documents](../../docs/promises.md) say that running gateways ignore such anchors.

## Cause
A gateway knows that an anchor is retired only if it once saw it listed. Before that fix, it dialled only addresses that it had been started with, or that a serving anchor listed.

## Fix
An anchor that the gateway knows only from the folder is ignored while it serves under an earlier membership than the latest that the gateway knows of.

## Test
`a_running_gateway_follows_no_retired_anchor_that_an_old_copy_of_its_folder_lists`

## Cost
None.

## Independent check
The fix was read against other orders of statuses and lists. It could leave a new anchor ignored, which is [bug 284](bug-284-new-anchor-stays-ignored.md).
By reading, a second cluster whose own membership has changed in a later term or entry than the real one's still passes, as part of [bug 138](bug-138-retired-anchors-with-no-record.md). It was not tried with real processes.
