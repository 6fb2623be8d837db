# Bug 774: fast honest terminals are dropped as unresponsive

**Found by** an independent check of the terminals.

**How it showed.** Ten terminals with the stand-in sent up to 1,120 drafts a second, and were dropped five times in 73 s.

**Cause.** An anchor reads 500 messages a second, so the answer to its ping waited behind drafts that it had ordered.

**Fix.** A second in which the anchor has read 100 ordered drafts does not count as a missed ping, which also covers earlier terminals. The peer sends at most 400 drafts a second, and puts more steps in each.

**Cost.** None was measured. Real drafters are far below that rate.

**Test.** `a_peer_whose_answer_to_a_ping_waits_behind_ordered_drafts_is_kept`.
