# Bug 565 (open): a client that is far behind cannot resume after a change to another vocabulary

It is what the fix of [bug 564](bug-564-new-vocabulary-cuts-the-grace-short.md) leaves. The author of that fix found it by reading, and it is shown in the ledger alone.

## How it shows
A client reads so slowly that it is still behind long after its reply has finished. Its gateway has the whole reply, so the client gets it unless something fails. But if the gateway crashes or the connection breaks,
and the resume comes more than about `--grace` after the reply's end, `draftmesh model` has erased the reply. The client gets 410, although it came back promptly.
The same could befall the clients of a gateway so slow that it needs over `--grace` for the tokens that are already on its link. One that ran for 5 ms in every 300 needed about half of the default.

## Cause
A gateway stops following a stream once it has the end. The ledger does not learn that a client is still reading it, so it counts the grace from the delivery to the gateway.

## What was considered
Waiting for `--grace` after the last delivery was tried, and is the fix of bug 564. Any fixed time leaves this case, short of the whole `--retention`, for which every request would be refused.
Gateways could report the finished replies that they are still writing. One slow client could then have everyone's requests refused for that long, and a client could still be behind by what its socket holds. That has not been tried.

## Test
`a_change_spares_the_reply_of_a_slow_client_whose_gateway_crashes_late` is expected to fail.

## Other cases
A gateway that is [still behind after a minute](bug-580-gateway-falls-silent-while-fetching.md) and then falls silent loses its replies too. By reading, so does a silent gateway through which a client has resumed a finished reply, since the ledger does not await that one.
