# Bug 189: a stall of half a second had requests refused with 503

## How it showed
An independent check stopped a gateway, or all the anchors, or both, for 0.45 to 0.7 s at a time, while eight clients sent short requests. In 24 such stalls, 107 requests got 503, many of them within half a second.
No node had failed, and [the API](../../docs/api.md) gives that status only after 4 s without a quorum.

## Cause
A gateway gave a request up once two links had broken under it, in case that request crashes anchors. But 400 ms of silence at either end breaks every link.

## Fix
An anchor's status has a random number that changes when it restarts. After two broken links the gateway holds the request back, and sends it again only if one of those anchors is linked again with the same number.
A gateway's own question, whether it has caught up, is never held back.

## Test
`a_request_outlasts_a_short_stall_that_breaks_every_link`. `such_a_request_reaches_no_more_though_the_anchors_restart_at_once` guards the old rule.
In the same trial with real processes, all 2,004 requests were served.

## Cost
The link's status has one more field. A request under which two anchors have crashed gets its 503 after 4 s, and no longer at once.

## Independent check
The test fails without the fix. Real processes were stopped 24 times for 0.4 to 2 s: the gateway, two anchors, all three, or everything. All 3,267 requests were served, half of them with an `Idempotency-Key`,
with one text for each seed, and no stream was left over to be abandoned. In four outages, all 20 refusals came after 4.0 s.
The check found that a request which now waits may find its stream abandoned if `--grace` is very short ([bug 213](bug-213-short-grace-cancels-an-opening.md)).
