# Bug 48: stalled HTTPS connections with no key took a gateway past 1.5 GiB

## How it showed
An independent check opened 8,150 connections from one address, asked on each for a script of the dashboard, and read nothing.
The gateway reached 1,640 MiB.

## Cause
A connection whose client does not read held about 190 KiB in the buffers of rustls and hyper. No budget counted them.

## Fix
- While a gateway really holds over 640 MiB, it keeps only 512 connections that have no request in progress. Those of the address
  that has most are closed first.
- A connection that serves a request cannot be closed, so each request is charged 144 KiB for its buffers.
- rustls keeps 16 KiB for a client that is not reading, and not 64.

The same attack now takes the gateway to 673 MiB.

## Test
`when_memory_is_short_stalled_connections_with_no_key_are_closed_and_no_others` and
`a_keys_requests_are_charged_for_their_connections_buffers`.

## Cost
Whatever `--max-connections` is, a gateway now serves at most about 5,400 requests at once, and one key about 4,300. Before, the
default allowed 7,168 and 6,371. Idle connections may be closed early while memory is short.

## Independent check
While one key held its whole share of memory with unfinished bodies, 400 patrons behind a proxy were all served. HTTPS was not attacked again.
