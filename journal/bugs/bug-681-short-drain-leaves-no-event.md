# Bug 681 (open): a short drain leaves no event

The dashboard shows no event for an anchor that is drained and resumed within five seconds. It was listed as a known issue of 0.2.

Events are the differences between reports that are five seconds apart, and a report has only the present state. Sampling more often would only narrow the gap. The cure is a count of drains in the ledger and in a new message, which was not built.

**Test.** `every_drain_is_marked_however_soon_its_anchor_is_resumed` is expected to fail.
