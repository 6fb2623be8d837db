# Bug 994: a gateway that missed a choice stayed down

## How it showed
An independent check of the core put the servers back to images from before a recovery, and accepted that while a gateway was paused. The gateway gave 503 until `choose` was run again.

## Cause
A gateway went back to a replaced ledger only for an acceptance that was made while its link was up, since any other might be older than the recovery.

## Fix
A recovery keeps its survivors' acceptances. So the gateway also goes back if most of the anchors were seen to serve the recovered ledger and now hold the old one, none in reach holds the recovered one, and the acceptance is in no history that it has served from.
The ledger of another recovery counts only if the gateway has served from it, since that recovery's own acceptance may be old. If only a minority ever served the recovered ledger, the others could have committed an acceptance before it, unseen. A gateway that cannot tell still answers 503, and asks for `choose`.

## Test
`a_gateway_returns_to_a_replaced_ledger_only_for_an_acceptance_that_must_be_later`.
