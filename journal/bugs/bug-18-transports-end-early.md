# Bug 18: the resuming transports returned a cut reply as whole

## How it showed
Behind nginx with its defaults, a gateway's death ended the SDK's loop as usual, with part of the reply and no error.

## Cause
That nginx speaks HTTP/1.0 to a gateway, so it ends the body cleanly when the gateway dies. Both transports took any clean end for the end of
the reply.

## Fix
A stream ends only after `[DONE]`, a response's last event, or an error event. Any other end is a break, and is resumed. A stream that was
asked to start after its last event is rightly empty, so the transport then asks for one event more and sees that it was the last.

A repeat's events are skipped as far as the caller has had them, but an error or a last event among them is passed on.

## Test
`the_node_sdk_with_our_fetch_outlives_its_gateway_behind_nginx`, `the_python_sdk_with_our_transport_gets_every_feature_exactly_behind_nginx`
and `the_transports_end_only_at_a_last_event_and_give_up_only_after_failing_throughout`.

## Cost
Applications must copy the files in `clients/` again. The tests now need nginx, which `scripts/test` unpacks.

## Independent check
A repeat that failed or ended among the events that were being skipped still ended the stream in silence, which is now
mended. Behind nginx, 473 cuts at random bytes then changed none of 216 replies, streamed or whole, in JavaScript and in
both Python transports.
