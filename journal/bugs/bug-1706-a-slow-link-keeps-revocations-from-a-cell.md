# Bug 1706: with documents, a slow link kept every revocation from a cell

**Found by** an independent check of the ledger and its cells.

**How it showed.** The directory reached a cell at 4 Mbit/s, and both had 4 MB of documents. After the directory's nodes had restarted, eight tries of a revocation sent 47 MiB in 90 s, and the cell never got it.

**Cause.** As in [bug 1705](bug-1705-revocations-stop-reaching-cells-with-many-keys.md), a restarted node sent all the texts again. It gave up after 6 s, and kept no progress.

**Fix.** The node asks the cell what it has, and sends revocations apart from the rest. A timeout allows for the length of a message. See [the journal on copies](../copies-in-parts.md).

**Tests.** `an_outline_spares_the_texts_and_nearly_all_the_keys_that_its_export_has`, `an_exchange_gets_the_time_that_its_long_messages_take_and_no_more`, and those of bug 1705.
