# Bug 965: a gateway that restarts after a rollback forgets a revocation

## How it showed
An independent check of rollbacks found it. A key was revoked, the anchors were rolled back, and a gateway restarted with its folder intact. The gateway noticed the rollback, but `anchors choose` did not repeat the revocation, and the key got 200. Without the restart it got 401.

## Cause
A gateway tells the anchors of the revocations in its keyring. `server/src/gateway.rs` starts that keyring from `operator_keys()`, which leaves out the folder's revoked API keys.

## Fix
No fix has been tried yet.

## Test
`a_choice_repeats_a_revocation_that_only_a_restarted_gateways_folder_holds` shows it, and is expected to fail.
