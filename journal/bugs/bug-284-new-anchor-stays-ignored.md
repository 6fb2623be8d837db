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
The test fails with the fix switched off. With scripted anchors, a check ran every sequence of four steps, in which either anchor began or ceased to serve, or time passed. It ran each for a new anchor and for a retired one.
In all 1,250, the gateway ended up using the new anchor if that served, and never the retired one.

The case has not been run with real processes. No gateway came to it in the 15 runs of [the sixth check](../check-after-the-fixes.md#a-sixth-check), since none logged that it was ignoring an anchor.
