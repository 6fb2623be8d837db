# Bug 130: behind a proxy, one patron can get all the others a 429

This is fixed by [`--trusted-proxies`](../restarts-and-proxies.md#a-patrons-address). It broke no promise: [the chat page's guide](../../docs/chat-page.md) said at efa2275 that behind a proxy "one patron can use up the share of all patrons",
and SECURITY.md said that the proxy must limit them.

## How it showed
In an independent check of a gateway with `--behind-proxy`, one patron began many requests and did not finish their bodies. Every other patron got 429.

## Cause
A patron can make up any number of secrets, so patrons are told apart only by address. Behind a proxy they have one address, and so one share of the gateway's memory.
Callers with keys keep theirs.

## What was tried
A smaller share for unfinished bodies would not help, since every patron's body is unfinished at first, and whole requests can use up the share too.
A fix needs the proxy to pass on each client's address, and a setting that says which header to trust.

## Test
`behind_a_proxy_one_patrons_unfinished_bodies_leave_room_for_another` passes once the proxy is listed.
