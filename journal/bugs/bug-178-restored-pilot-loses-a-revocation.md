# Bug 178: a restored pilot discarded a revocation that it had confirmed

## How it showed
An independent check of [bug 137](bug-137-restored-pilot-gives-up-its-commits.md) revoked a key through the gateway of a restored pilot that was alone, got 204, and killed that server at once. It then started all three.
The pilot rejoined by itself, and the key worked on every gateway, in four runs of four.

## Cause
A change of keys did not count as a client's command, because the secrets folder was thought to carry it to the others' ledger. But the folder is written up to 0.2 s after the answer, or never if it
cannot be written. The pilot met the others before it had applied its log again, and cleared it.

## Fix
A change of keys through a gateway counts as a client's command, so the pilot keeps its disk and the operator chooses. A change by `draftmesh secrets` still does not, since that is in the folder first.

## Test
`an_operators_change_of_keys_counts_as_a_clients_command_and_a_folders_does_not`. What a pilot does after such a command is tested under bug 137. In the case above it now keeps its disk and reports the split.
Until the operator chooses, the other side may still accept the key, as it may lack anything else that the pilot confirmed.

## Cost
A restored pilot on whose dashboard a key was added or revoked waits for the operator, even if its folder did get the change.

## Independent check
A second check ran the case with real processes, and put the secrets folder back to the image after the revocation, as if it had never been written. With the fix switched off, the pilot rejoined and the key worked again,
in three runs of three. With the fix it kept its disk and reported the split, in five of five. That run is now `a_restored_pilot_keeps_a_revocation_that_never_reached_its_secrets_folder`.
A key that is added on such a pilot is [bug 205](bug-205-revoked-operator-adds-a-key.md).
