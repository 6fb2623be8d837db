# Bug 1756: a new request met its own tombstone

**Found by** an independent check of the ledger and of cells.

**How it showed.** While the default cell changed and one anchor was slow, new requests got 410 `stream_erased`, which stock clients do not repeat.

**Cause.** A request that two anchors had been sent was erased when one declined it. Routing then returned to that cell with the same id.

**Rule and fix.** As for [bug 1584](bug-1584-a-request-is-cancelled-as-its-cluster-becomes-a-cell.md): nothing is erased until the request has been placed or refused for good.

**Tests.** `an_id_that_will_be_sent_again_is_neither_erased_nor_cancelled`.
