# Bug 58: a gateway with a small `--max-connections` closed its own links over and over

## How it showed
In an independent check, a gateway with `--max-connections 32` had accepted 24 requests with `n` of 16, and was paused for a
second. No reply got another token, and none finished.

## Cause
A link's queue had room for four messages for each connection, but a connection can follow 16 streams. When a link came back, the
gateway queued a `Follow` for every stream at once. A full queue closes the link, and the next link met the same fate.

## Fix
The queue has room for six messages for each choice of each connection, and 4,096 more. It takes memory only for what it holds.
In the same check, all 24 replies now finish.

## Test
`a_gateway_with_few_connections_follows_every_choice_again_after_losing_its_links`.

## Independent check
By reading, the queue still has room for every choice when backups are counted. No attack was made with a small `--max-connections`.
