# Bug 1020: a declined revocation stayed in force at a gateway after a rollback

## How it showed
Reading the code for [bug 965](bug-965-restarted-gateway-forgets-a-revocation.md) found it. If three anchors were rolled back, and `anchors choose --repeat none` declined a revocation, a running gateway went on refusing that key. Its folder kept the revocation too, so a later recovery would have imported it unasked.

## Cause
A ledger that is rolled back keeps its id, and neither a keyring nor a folder ever dropped anything of the same ledger.

## Fix
A gateway that sees a loss accepted leaves its ledger, so the next keys replace its own, and the revocations that they lack are carried until they are repeated or declined. Its file may lose whatever that same gateway had recorded. Lost keys no longer need to count as revoked. It costs nothing.

## Test
`a_revocation_that_is_declined_after_a_rollback_ends_at_a_running_gateway`
