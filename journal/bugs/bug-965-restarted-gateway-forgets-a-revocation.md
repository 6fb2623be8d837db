# Bug 965: a gateway that restarts after a rollback forgets a revocation

## How it showed
An independent check of rollbacks found it. A key was revoked, the anchors were rolled back, and a gateway restarted with its folder intact. The gateway noticed the rollback, but `anchors choose` did not repeat the revocation, and the key got 200. Without the restart it got 401.

## Cause
A gateway tells the anchors of the revocations in its keyring. `server/src/gateway.rs` started that keyring from the operator keys alone, and left out the folder's revoked API keys.

## Fix
One rule replaces the cases in which a gateway kept a revocation: a keyring forgets none by itself. Whenever other keys replace its own, it carries the revocations that they lack, until a ledger has them or an operator has declined them.
A start is one such replacement, so the gateway begins by carrying every revocation that it had recorded. It reports them to every anchor that lacks them, whether that serves or not. The same rule also serves [bug 990](bug-990-recovery-on-a-witness-revives-a-key.md).

It costs one more small file, which is written only while a revocation is carried. A gateway that was stopped before a choice, and so was not heard, may now carry a thief's revocation, as a paused one already did. `anchors choose --repeat none` ends that.

## Test
`a_choice_repeats_a_revocation_that_only_a_restarted_gateways_folder_holds`, `a_gateway_keeps_a_revocation_until_it_is_declined_whenever_it_restarts` and `a_gateway_that_lags_removes_no_revocation_that_another_has_recorded_in_the_same_folder`.
