# Bug 782: a mass revocation paused replies

**Found by** an independent check of the guards, which saw pauses of 3.5 s with thousands of keys.

**Cause.** Each change copied all the keys and searched them three times, in the ledger's applier, for which every stream waits. A revocation took 11 µs among 40 keys, and 1.6 ms among 8,000.

**Fix.** The keys are in persistent maps, whose copies share their entries, with indexes by name and of the operator keys. The indexes are not stored, so no format changes.

Each new list is still sent whole to every gateway. Changes that come together are announced together, and now many more do.

**Cost.** A third map of the keys in each node's memory.

**Test.** `a_revocation_takes_about_as_long_among_thousands_of_keys_as_among_a_few`.
