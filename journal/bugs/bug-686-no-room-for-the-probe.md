# Bug 686: `draftmesh model` showed a panic

**Found by** earlier work, which listed it as a known issue.

**How it showed.** A template's long default system prompt left no room for the peers' probe, and the trial of the model panicked.

**Cause.** The probe assumed that it fits. So did the fingerprint's chats, in an anchor's start and in `doctor`.

**Fix.** All those chats are tried as the model is loaded, and the error says which settings to change.

**Cost, and what is left.** A few more renderings at each start.

**Test.** `an_anchor_says_why_if_its_template_leaves_no_room_for_a_short_chat`, end to end.
