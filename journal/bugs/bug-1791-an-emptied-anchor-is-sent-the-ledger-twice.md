# Bug 1791: an emptied anchor is sometimes sent the ledger twice (open)

**Found by** an independent check of the network.

**How it shows.** An emptied follower needs 37 s to copy 80 MB at 20 Mbit/s. In 2 clusters of 11 it was sent everything again just after it got its vote, and served only after 72 s.

**Cause.** It has not been traced. The leader may queue thousands of messages for one follower, so a stream that starts again at the promotion could queue the whole log once more.

**Cure to try.** Limit the bytes that are on their way to a follower, as well as the messages.

**Test.** None. In 25 simulated clusters an emptied follower copied 4 or 12 MB, as a log or a snapshot, over a narrow link. None took the time of two copies.
