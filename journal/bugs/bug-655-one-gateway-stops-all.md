# Bug 655: a gateway with other files stopped embeddings on all

**Found by** earlier work, which listed it as a known issue.

**How it showed.** Every gateway gave 503, even after the odd one had gone, until it was restarted.

**Cause.** Gateways could see that they differed, but not which was right.

**Fix.** [The ledger's record](bug-654-embedding-files-in-turn.md) decides, so only the odd gateway refuses.

**Cost, and what is left.** The old behaviour lasts until every anchor and that gateway are upgraded.

**Test.** `gateways_whose_models_are_missing_or_differ_serve_chats_but_no_vectors` end to end, and `once_the_ledger_has_a_record_it_alone_decides_which_gateways_serve` in `gateway`.
