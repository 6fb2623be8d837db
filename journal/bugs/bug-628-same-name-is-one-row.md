# Bug 628: terminals with one join token and host name are listed as one

**Found by** a review of the terminals before the last release.

**How it showed.** Two such terminals had one row, which said how many peers had the name.

**Cause.** A terminal is known only by its token and its name.

**Fix.** Two connections at once are two terminals. Each peer that has joined now has its own row, with its state, version and drafter, in any cell. No message or record changed.

**Still open.** They share one count of tokens, and one that has left has no row while another has its name. That needs an identity which outlasts a connection. Two designs were rejected without being built. A random id in `--cache` is copied with the image, or lost at each nightly wipe, which would add a missing row every night. An id from the network card changes with a dock or a random address, and would give every existing terminal a second row at the upgrade. `--name` tells such terminals apart.

No rule can be exact without that identity. Take two clones that are wiped every night, and are never on together. They send the same bytes as one terminal that restarts, so an anchor can neither divide their tokens nor know that one has gone.
Clones that are on together do show their number, but usually to different anchors. One anchor that kept a row for a departed namesake would list it as missing after it had only joined another, so that was not built either.

**Cost.** A terminal that joins again before its anchor has noticed that it left has two rows for those few seconds.

**Test.** `terminals_with_one_join_token_and_name_are_listed_apart`, `every_terminal_of_a_shared_name_has_its_own_version_wherever_a_page_ends` and
`peers_that_have_joined_under_one_name_each_have_a_row_and_their_tokens_count_once`. `a_terminal_is_listed_as_missing_although_another_has_its_name` is expected to fail.
