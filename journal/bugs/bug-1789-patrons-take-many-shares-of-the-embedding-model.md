# Bug 1789: patrons take many keys' shares of the embedding model (open)

**Found by** an independent check of the guards.

**How it shows.** Beside sixteen patrons at sixteen addresses, a key's batch takes about three times as long as beside the same patrons at one address.

**Cause.** `EmbeddingQueue` gives turns by account, and each address is one. It never looks at the account's group.

**Cure to try.** Take turns between groups first, and then between the accounts of each.

**Test.** `patrons_at_many_addresses_together_have_one_keys_share_of_the_embedding_model`, expected to fail.
