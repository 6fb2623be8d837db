# Bug 1380: a response read differently through two gateways during an upgrade

**How it showed.** In an independent check, a gateway of 0.3 gave null for a new response's `completed_at` and `max_output_tokens`, where an upgraded one gave their values.

**Cause.** Release 0.3 always gives null for `completed_at`, and only repeats the request's `max_output_tokens`. The values come from a reply's [summary](bug-1204-cached-tokens-were-always-zero.md), which the ledger kept as soon as
the anchors were upgraded, without waiting for the gateways. The count of cached tokens had the same fault.

**Fix.** Summaries wait for the same event as version 2 of prompts: the [recorded settings](../recorded-settings.md) are no longer 0.3's, which means that no anchor has a gateway of 0.3. Until then, anchors neither record a summary nor send one.

**Options that lost.** Withholding summaries only as they are sent would make a response from the time of the upgrade change afterwards. Withholding them only as they are recorded would leave the difference if a gateway of 0.3 returned to an upgraded cluster.

**Cost.** A reply that ends during an upgrade never has these values. A gateway of 0.3 that returns to an upgraded cluster is noticed only once it has linked to every anchor and they have committed that.

**Tests.** `no_gateway_is_given_a_summary_that_a_gateway_of_the_last_release_would_lack`, and `version_2_of_prompts_waits_while_a_gateway_of_the_last_release_is_linked` for the event itself.

## Closed
What was left of this bug needed a program of 0.3, and those are now refused: see [how a version comes into force](../versions-in-force.md).
