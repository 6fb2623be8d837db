# Bug 944: a file that nothing reads stopped embeddings

**Found by** an independent check of models, before any release had it.

**How it showed.** An unchanged model got 503 once its folder gained a `notes.json`, or a download added `data_config.json`.

**Cause.** The digest that the ledger keeps since bug 654 covered every top-level JSON file.

**Fix.** The ledger's digest covers only the files that a vector depends on. A worker that restarts is checked by that one too. Reports keep the old digest, since gateways of the previous release compare theirs with it.

**Cost, and what is left.** The weights are hashed twice when they are loaded. Until the ledger has version 21, gateways that run together must still agree on unread JSON files.

**Tests.** `the_digest_changes_with_each_file_that_can_affect_a_vector_and_with_no_other` and `the_reported_digest_is_that_of_the_previous_release`, in `embedding`. The gateway's tests now give the two digests different values.
