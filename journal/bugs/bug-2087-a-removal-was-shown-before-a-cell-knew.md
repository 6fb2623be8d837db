# Bug 2087: a removal was shown as finished before any cell knew of it

**Found by** `a_removed_cells_key_starts_no_second_reply_although_the_directory_has_lost_its_claim`, once other changes had moved its timing. The race is in release 0.4.0 too, by the code.

**How it showed.** `cells list` no longer showed a cell that had been removed. The directory was lost within milliseconds, and recovered from an old disk. It took that cell for an unread one, and once that was forgotten, new idempotency keys got 503 for half an hour.

**Cause.** The directory finishes a removal by itself, and told the other cells only at its next round.

**Rule and fix.** What an operator has been shown must outlast the directory. A listing first sends the layout to any cell that answers and is behind, as an order always did. The test is unchanged.
