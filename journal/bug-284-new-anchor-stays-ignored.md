# Bug 284: a gateway could go on ignoring a new anchor that had been a moment behind

The fix of [bug 254](bug-254-gateway-follows-an-old-folder.md) caused this. An independent check found it by reading, and showed it with scripted anchors. No token was wrong or lost.

## How it showed
In an outage, a gateway finds a new anchor in its folder. That anchor begins to serve just before it learns of a membership that the gateway already knows of.
The gateway ignored it even after the other anchors had listed it, until its link broke or its status changed.

## Cause
The gateway set the anchor's status aside as that of a retired one. An anchor that is not alone does not send its status again for a new membership.

## Fix
When one of the gateway's own anchors lists that address, the status is judged again, like that of any listed anchor.

## Test
`an_anchor_from_the_folder_that_was_only_behind_is_used_once_another_lists_it`

## Cost
None.

## Independent check
The fix itself has not been checked. In the 15 runs of [a later check](check-after-the-fixes.md#a-sixth-check), no gateway logged that it was ignoring an anchor, so none came to the state that the fix mends.
In one of them, an anchor's file of addresses was copied to the gateways' folders before each of eight power cuts, as a pilot grew to three anchors. No promise was broken in that run.
A later check read the fix and found no fault, but ran nothing.
