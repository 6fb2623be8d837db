# Bug 1602: one gateway of 0.3 took every gateway back to the old prompts

**Found by** a reading of the manual and the code.

**How it showed.** A gateway of 0.3 that linked to every anchor of an upgraded cluster made them all prefer version 1 of prompts again, in which a user's text can forge a tool's result.

**Cause.** The anchors' preference followed the links that were up at that moment, so it could go both ways.

**Fix.** Programs of 0.3 are refused. So that the same cannot happen beside 0.4, [a new version waits for the whole service](../versions-in-force.md), and never goes back.

**Test.** `the_version_waits_for_a_gateway_of_the_last_release_and_then_refuses_it`.
