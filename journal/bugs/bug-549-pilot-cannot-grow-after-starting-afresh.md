# Bug 549: a pilot that had started afresh could not grow

## How it showed
An independent tester of the operator's tools found it. A pilot started afresh, as the upgrade to this release requires. `anchors found` then printed
"Cluster 0000000000000000". After `invite` and `join`, the new anchor was refused every 2 s, while `invite` went on waiting for it. The same happened
to a pilot that had grown, if the file `anchors` was deleted too: the first server served alone, and refused the others.

## Cause
A lone anchor founds its cluster by itself, with the id in `cluster-id`. Without that file it takes the id that all lone anchors share, and
then accepts no newcomer. Only `init` wrote the file for a pilot, and starting afresh deletes it.

## Fix
A pilot that has neither a ledger nor an id draws an id, and records it before it starts. A pilot is known by the folder of models that `init` made.
Any other lone anchor keeps the shared id, because it may lose its secrets folder with its disk, and its gateways must still accept it.

`anchors found` used to fail whenever `cluster-id` existed, and advised deleting it. Now it succeeds if the cluster serves, and says that it has changed
nothing. It gives the anchors no order in that case, and still fails if none serves.

Telling operators to keep a pilot's `cluster-id` was rejected, since the old ledger and the new one would then have the same id.

## Test
`a_pilot_that_starts_afresh_has_a_new_id_of_its_own_and_can_grow` failed before the fix, with the shared id.
`a_pilot_that_has_lost_only_its_clusters_id_keeps_its_ledger` checks that no id is drawn beside an existing ledger.
The tester's cases now grow, including a pilot that efa2275 had set up.

## Cost
`anchors found` takes 3 s to refuse a folder that has an id, or all of `--wait` if that may be a pilot's which is still loading its model.
A lone anchor that was set up by hand still has the shared id, and `anchors found` still records that.

## Independent check
Pilots were started afresh in five orders, including kills at the start. Each had a new id and could grow.
