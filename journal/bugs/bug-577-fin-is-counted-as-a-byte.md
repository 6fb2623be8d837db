# Bug 577: over TLS, an unstored response was kept for the grace if its client closed the connection

## How it showed
An independent tester of the fix of bug 543, which caused it, read responses with `store: false` over TLS from another machine, and closed each connection. 103 of 126 could still be read 2 s later. None could over plain HTTP or on loopback.

## Cause
The kernel counts a FIN among the unacknowledged bytes. A client that has closed answers TLS's last message with a reset, so that FIN is never acknowledged, and the response seemed to lack its last byte.

## Fix
A socket that has been shut down leaves its FIN out of the count.

## Test
`the_end_of_a_connection_is_not_counted_as_a_byte` fails without the fix.

## Independent check
With real processes, 5 or 6 of 432 responses were kept, where 103 had been. In those the client reset the connection before it had acknowledged the end.
