# Bug 982: the JavaScript transport sent every attempt down a dead HTTP/2 connection

An independent check of the clients found it, with Node.js 26 behind nginx. A reply whose connection went silent took 122 s, against 11 s by HTTP/1.1.

## Cause
That `fetch` takes HTTP/2 by itself. An abort ends only the stream, and leaves the connection in the pool.

## Fix
The transport keeps to HTTP/1.1, as the Python ones do. It composes the caller's dispatcher, or the global one, with `allowH2: false`, so proxies and certificates are kept. The reply then took 11 s.
A `fetch` that the caller passes in is left alone, since a dispatcher of ours could displace its proxy. A browser gives a page no say over its connections.

## Cost
One connection for each running request.

## Test
`our_fetch_avoids_http_2_and_keeps_the_callers_dispatcher`, which plays that `fetch`, since CI has an older Node.js.
