# Bug 177: the intact servers' gateways followed a restored pilot, and then shut out their own anchors

## How it showed
An independent check of [bug 137](bug-137-restored-pilot-gives-up-its-commits.md) grew a pilot to three servers, and killed the three anchors. The gateways of the second and third servers kept running, and clients kept
using them. The first server was restored from an image of its time alone, and started 4 s before the other anchors.

Meanwhile both intact gateways gave 404 for a stored response, and confirmed 42 new ones in the old ledger. The pilot therefore waited for the operator. The other two anchors then served, but every gateway
gave 503 from then on. Before the fix of bug 137 the gateways came back, and the new responses were lost.

## Cause
A gateway tells ledgers apart by their cluster and generation, which a restored pilot shares with the cluster that grew out of it. The pilot listed only itself, so the gateway took the other two anchors for removed.
It ignores such anchors until another lists them again, and a pilot that waits never does.

## Fix
An anchor tells its gateways which membership it serves under, and whether it is alone. A gateway ignores an anchor that serves alone if it knows of a later membership of that ledger, and logs that it does.
It knows of one from any anchor that serves beside others, and, when it starts, from `membership.json` in its secrets folder if that folder lists several anchors.

A gateway that knows of none, such as the one that was restored with the pilot, still uses the old image. That is the open part of bug 137.

## Test
`the_other_servers_gateways_use_their_own_anchors_and_never_a_restored_pilot` does this with real processes. The gateway's own tests are
`a_restored_pilot_is_not_believed_and_does_not_shut_out_the_anchors_that_joined_it`, `a_gateway_that_starts_uses_no_pilot_from_before_the_membership_that_its_server_recorded`
and `a_pilot_that_never_grew_is_used_again_when_it_is_restored`. In the first case the intact gateways now give 503 until their anchors return, and the pilot rejoins by itself.

## Cost
An anchor's status has one more field. An operator who means to go back to the pilot's image, and forces no recovery, cannot use the other servers' gateways until those servers have joined it again.

## Independent check
With real processes, gateways went on serving when a pilot grew, lost its disk, or was started afresh before or after growing, after a forced recovery to one anchor, and when `up` was restarted on emptied folders.
A cluster cannot shrink to one anchor otherwise. The check found [bug 204](bug-204-gateways-ignore-a-pilot-after-a-removal.md), which this fix had caused, and [bug 206](bug-206-gateway-follows-a-pilot-after-a-recovery.md), which it had missed.
