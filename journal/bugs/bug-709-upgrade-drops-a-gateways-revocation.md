# Bug 709: an upgrade dropped a revocation that only a gateway's machine held

## How it showed
An independent check of the operator's tools found it. A key that was revoked there in an outage worked at every other gateway afterwards.

## Cause
Anchors add their folders' revocations to the new ledger, but a machine with only a gateway passed on nothing.

## Fix
The gateway has the ledger commit them, as the old release's would have (`upgrade/revocations.rs`). It sends the dashboard's request, under the id of an operator key that is in force. A new message would have let any gateway revoke even the last operator key, and anchors of 0.2 would not know it.

The first attempt passed on every revocation in the folder, which would have brought [bug 232](bug-232-revoked-operator-revokes-honest-keys.md) back. The old format tells two kinds apart.
One that is still `revoking` was made by a command on that machine, and is always passed on. One that another ledger had committed is passed on only if the new ledger has revoked no operator key that the folder knows. Otherwise that gateway goes on refusing the key, and logs its name.

## Cost
Such a gateway makes one more link at each start.

## Test
`a_revocation_that_only_a_gateways_machine_holds_reaches_the_new_ledger` and `a_revocation_that_a_thief_may_have_made_on_another_ledger_is_not_passed_on`
