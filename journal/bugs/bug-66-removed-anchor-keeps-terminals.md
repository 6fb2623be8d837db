# Bug 66: a removed anchor kept its places for a join token's terminals for ever

## How it showed
An independent check removed an anchor whose four terminals were slow to hang up. Their token allowed four terminals,
and none of them could join another anchor afterwards.

## Cause
An anchor's places are freed when its session ends. A removal deleted the anchor's entry while its session was still
open, after which it could never be evicted.

## Fix
Forgetting an anchor now ends its session. That frees its places, and it stops being any stream's standby.

## Test
`an_anchor_that_is_removed_while_alive_gives_back_its_terminals_and_is_no_standby`, in the ledger.

## Independent check
The case was run again, and every path that forgets an anchor was read. Nothing was found.
