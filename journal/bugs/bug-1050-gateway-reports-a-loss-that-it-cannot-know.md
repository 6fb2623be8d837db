# Bug 1050: a gateway that has missed 1,024 timelines reports lost writes

**Found by** an independent check of the core, from the code. A test then reproduced it.

**How it showed.** A gateway that was cut off during 1,024 elections or starts of anchors said that the ledger was an old copy, although nothing was lost. It advised `anchors choose`, which makes chats' later turns private for a day.

**Cause.** A history keeps 1,024 timelines, and one that shares none with the gateway's was reported as a loss.

**Fix.** The gateway cannot know. Each timeline's id is a digest of the one before, so the chain cannot be checked without the forgotten ones, and a rollback before them looks the same. Keeping them all would let a crash loop grow the state without a bound. So the gateway still waits, but says that it cannot tell, and that restarting it is enough if no anchor was restored.

**Cost.** That gateway answers 503 until the operator acts, as it did before.

**Test.** `a_gateway_that_has_missed_too_many_timelines_says_that_it_cannot_tell_and_what_to_do`.

**What is still open.** The gateway does not serve again by itself, even if nothing was lost. `a_gateway_that_has_missed_too_many_timelines_serves_again_by_itself` shows that, and is expected to fail.

No cure exists in a state of bounded size. The gateway may have left in any timeline, and a rollback to just before that one gives a history which differs only in the forgotten part. To tell the two apart, the ledger must keep something of every timeline that had a write.
Dropping timelines with no write first would help only in an idle cluster, and a larger bound only moves the limit. Serving anyway would be a guess, and would hide a real rollback.
