# Bug 724: anyone at a terminal can copy the target's weights by default

**Found by** an independent check of the known issues.

**How it showed.** With `--model` naming a local file or folder, and no other setting, a terminal's cache got the whole model.

**Cause.** `--share-model` defaulted to `all`, and `init` wrote that into every server's settings.

**Fix.** The default is `none`, unless the model was named on the hub and the hub serves its weights without a token. That is asked once and kept with the download. `init` records the public model's digest instead of `all`, so a later `draftmesh model` with a private file shares nothing.

**Rejected.** Taking a download with no token as proof: gated weights may already be in a cache that another program filled.

**Cost.** An operator with a local copy of a public model must ask for `--share-model all`. Settings that an earlier `init` wrote still say `all`, which cannot be told from a choice. A mirror at `HF_ENDPOINT` that needs no token counts as public.

**Test.** `a_target_from_a_local_file_is_not_offered_unless_the_operator_says_so`, `init_does_not_share_a_target_from_a_local_file` and `only_weights_that_the_hub_serves_without_a_token_are_public`.
