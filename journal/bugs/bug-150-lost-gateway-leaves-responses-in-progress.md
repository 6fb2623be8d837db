# Bug 150 (open): the responses of a gateway whose machine is lost stay in progress

It came with the fix for [bug 110](bug-110-cancelled-response-goes-on.md). Before that fix, they read as `cancelled` after `--grace`. No token is wrong or lost.

## How it shows
A gateway dies in the middle of a response that is not in the background, its client does not resume within `--grace`, and no node can
[see that it has exited](bug-149-live-gateway-taken-for-dead.md). That is so if its machine is lost or reboots, if both of its server's containers are down at once, or if no other node runs there.
It is the same if the node that sees the exit [cannot read the gateway's count](bug-229-copy-speaks-for-a-silent-gateway.md#an-exit-whose-count-is-unknown).

The response stops, but reads as `in_progress` until `--retention` ends, and then gets 404. A reader of its events waits all that time, and so can a repeat that shares
that reader's gateway. Any other repeat or resume gets `stream_cancelled`. The stream also keeps its storage, so an account that is at its share gets 429.
A change of model waits for it too, while the old model serves.
Cancelling the response ends it at once and keeps its text.

## Cause
To the anchors, such a gateway looks exactly like one that is cut off with its client still connected. That client is promised its whole reply if the gateway
returns within `--retention`, and a response that has been read as `cancelled` is promised never to change. So any earlier end breaks one of those two promises.

## What was tried
Reporting `cancelled` and going on anyway was bug 110, a wrong answer. Guessing from closed ports and host names was bug 149, which lost data. Waiting is the least harm of the three.

## Test
`a_stream_ends_soon_after_the_grace_when_its_gateways_machine_is_lost` is expected to fail.
