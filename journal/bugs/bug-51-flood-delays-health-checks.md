# Bug 51: a caller with no key made `/health` take 20 s for everyone behind a proxy

## How it showed
An independent check sent 12,000 requests for an unknown path through a proxy's address, hung up on each, and kept up a flood.
`/health` then took 19.9 s from that address, and the chat page 20.0 s.

## Cause
Requests that no quota covers were paced by address alone, and an address could owe 20 s. Every client of a proxy, or in a library,
paid the debt of any other.

## Fix
A connection's first such answer is never delayed, and a later one waits until at most 100 ms after the one before. An address owes
one second at most. What a flood can take of the processors is now bounded by its address's turns
([bug 50](bug-50-readers-stall-a-gateway.md)). This holds with or without `--behind-proxy`. Under the same attack, both requests took under 0.1 s.

## Test
`a_flood_without_a_key_does_not_delay_health_checks_or_pages_from_the_same_address`.

## Cost
An address with many connections can get more than 500 such answers a second.

## Independent check
With 2,000 connections that sent bodies a byte at a time, or 3,000 that asked for `/openapi.json` or the page's settings, `/health` took at most 0.31 s from the same address.
