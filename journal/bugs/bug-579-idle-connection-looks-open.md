# Bug 579: an idle connection looked open after the gateway had stopped reading it

## How it showed
An independent tester of the fix of bug 543, which caused it, had a client wait 45 s before it read a response with `store: false`. Its next request on that connection failed, six times of six.

## Cause
The gateway stops serving a connection that has been idle for 30 s. But it kept the socket open until the response had been acknowledged, and sent no FIN meanwhile.

## Fix
It shuts such a socket down for writing as soon as it stops serving it.

## Test
`an_idle_connection_is_closed_although_its_response_has_not_been_acknowledged` fails without the fix.

## Independent check
With real processes, the client saw the connection close first, six times of six.
