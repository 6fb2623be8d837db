# Bug 703: `anchors choose` brought back revoked keys and erased replies

## How it showed
An independent check revoked a key while one server was down, recovered that server alone, and chose its ledger. The key worked again, and so did an erased reply.

## Cause
The command printed the other side's revocations and left them to the operator. It never read erasures.

## Fix
The command reads the other anchors' logs and folders, and what running gateways have told the anchors. It lists the revocations and erasures, and has the kept ledger commit them as ordinary commands. `recover` does the same.
It first saves them in its secrets folder, since the kept ledger may be unable to commit until the others have given up their disks.

No ledger records who revoked a key, and a thief can hide his work by revoking his own key on the old copy too. So the command asks which to repeat whenever an operator key or a certificate has ever been revoked, and `--yes` then needs `--repeat`. That keeps [bug 232](bug-232-revoked-operator-revokes-honest-keys.md) fixed.

It costs a read of each log. The command now always asks, and refuses beside an anchor of the previous release, whose log it cannot read. A tombstone does not say whether its reply was erased or expired, so both are repeated.
An erasure whose tombstone has itself expired, after half an hour of service, is held by no copy and is not repeated.

## Test
`a_choice_lists_the_replies_that_it_loses_and_repeats_the_revocations_and_erasures` and `a_recovery_keeps_a_revocation_that_only_a_running_gateway_knows_of`. The test of bug 232 now also checks the refusal, and then gives `--repeat none`.
