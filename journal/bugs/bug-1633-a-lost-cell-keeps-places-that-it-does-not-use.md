# Bug 1633: a lost cell keeps places that it does not use (open)

**Found by** an independent check of the limits.

**How it shows.** With one of two cells lost, a key gets only half of its `--at-once` until an operator forgets that cell.

**Cause.** Places are leased to the cells in advance, and only a cell can give its lease back.

**Cure to try.** Lease fewer places ahead of their use. [Bug 645](bug-645-lost-cell-keeps-a-keys-places.md) shows what taking a lease back would cost.

**Test.** `a_key_can_use_all_its_places_while_a_cell_is_lost`, expected to fail.
