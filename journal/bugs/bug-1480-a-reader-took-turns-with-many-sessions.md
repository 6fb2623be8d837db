# Bug 1480: a reader took turns with many sessions

**Found by** [an independent check](../check-of-documents-downloads-and-levels.md), before any release had it.

**How it showed.** A peer that delivers nothing may read at most twice its share of the chats. One that passed the probe under many session secrets, and came back with the next after each chat, read far more on a single connection.
It is one of 100 peers here, of which 39 others are newcomers. No private chat was at risk.

| sessions | times its share, before | after |
|---|---|---|
| 1 | 1.0 | 1.0 |
| 20 | 12.7 | 1.0 |
| 2,000 | 49.8 | 1.0 |

**Cause.** A record's wait for its next trial ran out while the peer was away, so all the waits passed side by side. A record that came back also escaped the wait that a doubted join token gives every newcomer.

**Fix.** A wait runs only while its peer is connected. A peer that is not proven comes back under its token's doubt, as a stranger would. A proven peer is spared that, so honest terminals recover from an outage as quickly as before.
Each proven record is therefore still worth one more chat, which it has earned by drafting well.

**Test.** `a_reader_gains_nothing_by_taking_turns_with_many_sessions`, in `speculation`.
