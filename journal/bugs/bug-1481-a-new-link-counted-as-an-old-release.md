# Bug 1481: a new link counted as one to an old release

**Found by** [an independent check](../check-of-documents-downloads-and-levels.md), before any release had it.

**How it showed.** A service whose servers had all been upgraded twice refused a document with 409 `not_upgraded`. Its gateway had just regained a link.

**Cause.** An anchor of release 0.3 never names its ledger's version, so a gateway takes silence for an old one. A newer anchor named its version only after it had said that it served.
Between those two messages, a cell that the gateway reached by that link alone counted as not upgraded.

**Fix.** An anchor names the version before it says that it serves, as it already did with its history (`anchor/src/gateways/announcements.rs`).

**Test.** `a_new_link_is_told_the_ledgers_version_before_it_hears_that_the_anchor_serves`, in `anchor`.
