# Bug 1705: with many keys, no revocation reached a cell

**Found by** independent checks of the limits and of the operator's tools.

**How it showed.** A service had 13,100 keys with the longest names, and 4 MiB of documents. After the directory's nodes had restarted, every change of keys got 503, and terminals with a revoked token stayed joined. `cells init` stalled at the same size.

**Cause.** A node remembered only in memory what it had sent to each cell. Without that record it sent everything in one command, and a command may have 8 MiB. A new directory read a cell's keys in one command too. Commands that read all the keys needed them in one message of 16 MiB, within 6 s.

**Rule.** A revocation never waits behind bulk data, and whatever has no bound is committed in parts.

**Fix.** [The journal on copies](../copies-in-parts.md) has the design and what is left.

**Tests.** `keys_of_any_size_reach_a_new_cell_and_are_not_sent_again_with_a_revocation`, `parts_are_short_begin_with_the_revocations_and_add_up_to_the_whole`.
