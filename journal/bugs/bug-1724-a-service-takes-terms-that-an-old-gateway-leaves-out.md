# Bug 1724: a service took terms that a gateway of 0.3 left out

**Found by** an independent check of the operator's tools.

**How it showed.** With one gateway still on 0.3, a service of cells saved terms of use and a document. That gateway served patrons without them.

**Cause.** The directory and each cell moved to the new version by themselves, and the directory's test for old gateways did not cover its cells.

**Fix.** Programs of 0.3 are refused. So that the same cannot happen beside 0.4, [a new version waits for the whole service](../versions-in-force.md), and never goes back.

**Test.** `no_part_moves_on_while_any_other_has_a_member_away_or_a_gateway_of_the_last_release`.
