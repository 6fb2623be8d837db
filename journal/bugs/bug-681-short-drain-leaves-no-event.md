# Bug 681: a short drain left no event

**Found by** a review of the dashboard before release 0.2.

**Cause.** Events are the differences between reports that are five seconds apart, and a report had only the present state. Sampling more often would only narrow the gap.

**Fix.** Each anchor counts its own drains, and sends the count with its report on links of version 15. A gateway marks those that the two reports do not show. A count in the ledger would have needed a new ledger version, and tells no more.

**Cost.** One small message with each report.

**Test.** `every_drain_is_marked_however_soon_its_anchor_is_resumed`.
