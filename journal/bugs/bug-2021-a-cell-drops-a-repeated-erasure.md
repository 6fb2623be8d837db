# Bug 2021: in a cell, `anchors choose` said that it repeated an erasure, and did not

**Found by** an independent check of the cells.

**How it showed.** A cell went back to images from before a reply was made and erased. `anchors choose` listed the erasure as one that it would repeat. A repeat of the erased request then got 200, and the same text.

**Cause.** For a reply that the ledger never had, the command leaves a tombstone only where a client's erasure would. It asked that question as a client of a cluster on its own would, and a cell refuses every such client.

**Fix.** In a cell, the erasure is routed as one that names that cell is.

**Test.** `an_erasure_that_an_operator_repeats_in_a_cell_bars_a_reply_that_the_cell_never_had`.
