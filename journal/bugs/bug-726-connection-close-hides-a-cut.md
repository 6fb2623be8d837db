# Bug 726: a stopping gateway's cut reply ended normally in Node's SDKs

An independent check of the clients found it. A stream began during `--shutdown-delay`, the gateway was killed, and the application's loop ended with 67 of 3,068 characters.

## Cause
A stopping gateway put `Connection: close` on every answer. Node's `fetch` then takes the end of the connection for the end of the body, although the last chunk is missing.
hyper adds the same header by itself to an answer that is still awaited when its graceful shutdown begins.

## Fix
Only an answer with a length gets the header, and hyper is told to finish a connection only while no answer's headers are awaited (`gateway/src/server.rs`).
`a_watched_gateway_fails_its_health_check_and_serves_on_until_the_delay_is_over` had asserted the header on a stream. It now asserts it on an answer with a length, and its absence on the stream.

A proxy that adds the header still hides a cut from Node. Nothing in the body can prevent that: the SDKs drop an unfinished last event without an error. api.md says what to use behind such a proxy.

## Cost
A client may keep the connection of a stream that ended during the delay, and find it closed when it next asks. The SDKs retry that.

## Tests
`sdk/cuts.rs` has the whole table: four APIs, both languages, stock and resuming, directly and behind nginx and HAProxy, cut by a kill, a kill while stopping, a drain, and silence.
`a_stream_that_is_admitted_after_the_port_has_closed_is_not_marked_connection_close` covers hyper's own header.
