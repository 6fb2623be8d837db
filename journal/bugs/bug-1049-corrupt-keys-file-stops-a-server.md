# Bug 1049: a corrupt keys.json stops a server at every start

**Found by** an independent check of the core, as a lead. It was then reproduced on real processes.

**How it showed.** With a `keys.json` that was cut short or filled with zeros, an anchor or a gateway exited at every start, although the ledger had the keys. For a file that was not text, the error advised `secrets init`.

**Cause.** Both treated the file as the only copy, which it is only until a ledger has imported it.

**This is open.** A file that is not text is now reported as damaged, but the server still stops.

**An attempt that was undone.** 86d35507 had an anchor put an empty file in its place, and then copy the keys from the ledger. An independent check found two ways in which that lost every key. A `backup` in an outage saved the empty file, and a pilot whose log was corrupt too founded its next ledger from it.
Both are worse than one server that stays down. A cure must mark the keys as unknown, and not as empty, until the ledger has supplied them.

**Test.** `a_gateway_starts_beside_corrupt_keys` is expected to fail.
