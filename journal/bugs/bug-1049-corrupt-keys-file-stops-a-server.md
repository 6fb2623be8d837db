# Bug 1049: a corrupt keys.json stops a server at every start

**Found by** an independent check of the core, as a lead. It was then reproduced on real processes.

**How it showed.** With a `keys.json` that was cut short or filled with zeros, an anchor or a gateway exited at every start, although the ledger had the keys. For a file that was not text, the error advised `secrets init`.

**Cause.** Both treated the file as the only copy, which it is only until a ledger has imported it.

**Fix.** If an anchor has served with the folder, the next one to start renames a corrupt file to `damaged-keys.json`, and copies the keys from the ledger. It still stops if the folder was never used, or if it is alone and has no ledger, since it would found one with no keys. A gateway may not replace the file. It starts with no operator key, since the file may have held a revocation. A file that is not text is now reported as damaged.

**Cost.** A corrupt file cannot show that its anchor's ledger is an old copy. The other folders and the gateways still can.

**Tests.** `corrupt_keys_are_set_aside_only_once_a_ledger_has_them` and `beside_corrupt_keys_a_gateway_starts_with_its_revocations_and_no_operator_key`.
