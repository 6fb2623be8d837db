# Bug 719: a removal or an orderly stop loses terminals' counts

**Found by** an independent check of the terminals.

**How it showed.** `anchors remove` lowered the list's total from 9,357 tokens to 6,931. Stopping three anchors in turn lost a similar part.

**Cause.** An anchor saves counts up for ten minutes. A removed one made no last report, and the last to stop had no quorum for its own.

**Fix.** Every anchor saves all its counts whenever any anchor is drained, leaves, fails or joins. A stopping anchor goes on voting for half a second, so that the others can. An anchor reports at least one peer until its counts are saved, and a removal waits until it reports none.

**Rejected.** Saving every few seconds: the log would then show when each terminal stopped drafting, which is when a patron sat down.

**Cost.** A stop takes up to 0.4 s longer if other anchors have peers. The last anchor still loses what it accepts in the moment between its last save and the loss of the quorum.

**Test.** `removing_an_anchor_loses_none_of_the_tokens_that_its_terminals_supplied` and `stopping_every_anchor_in_turn_loses_none_of_the_tokens_that_terminals_supplied`.
