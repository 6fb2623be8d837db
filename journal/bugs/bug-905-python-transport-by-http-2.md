# Bug 905: with `http2=True` the Python transport did not resume

An independent check of the clients found it, behind HAProxy. A cut raised an error of the `h2` package, and a paused gateway went unnoticed for a minute.

## Cause
By HTTP/2 all requests share a connection, and httpx's read timeout belongs to that connection. Other requests kept it from ever passing.

## Fix
The transports always use HTTP/1.1, which every gateway and proxy takes. `http2=True` only ever allowed HTTP/2, so a program that passes it keeps working, with one connection for each request.

## Test
`scripted_gateways.py` passes `http2=True` in every case, and fails if a pool is made with it.
