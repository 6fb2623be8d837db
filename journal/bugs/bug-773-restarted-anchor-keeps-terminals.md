# Bug 773: a restarted anchor with no quorum keeps terminals

**Found by** an independent check of the terminals.

**How it showed.** After 75 s it still held a third of 18 terminals, while the other two anchors served without them.

**Cause.** It let peers go only if its state named another anchor, and the state is empty until it has caught up.

**Fix.** A stale anchor admits no one (bug 711). It tells the peer where the others took peers, going by its disk.

**Cost.** An anchor that has not rejoined after 3 s decodes its stored state once more. With an empty disk it knows no address, so a terminal that knows only that anchor waits for it.

**Test.** `an_anchor_that_missed_a_new_token_sends_its_terminals_on_to_those_that_serve`.
