# Bug 1350: `restore` revived revoked keys by default

## How it showed
An independent check of the manual found it there, as a warning. A key that was revoked after the backup worked again after `restore --yes`, unless the operator thought of `--revoke`.

## Options
No file can show that a key was not revoked after it was written. That includes a surviving secrets folder, which may be from an old image. We looked for a default that needs no answer:

- **Revoke every key.** That leaks nothing, but a script would report success with every terminal and application locked out. Each terminal would need a visit. Refusing before anything has changed is the gentler failure.
- **Suspend the keys until an operator confirms them.** That is the same lockout, with a new state in the ledger.
- **Trust a recent backup.** A revocation is likeliest in the minutes before a disaster, and no clock decides anything else here.

## Fix
The operator says which keys are to work, with `--keep` or when asked, and the rest are revoked in what the founding imports. `--yes` does not answer that question. `--revoke` does, since it already meant "these were revoked, and the others were not", so scripts that give it go on working.
Nothing is asked if no key is in force. If another machine's folder changes the list, the question is asked again.

## Cost
A script that restores needs one more flag.

## Test
`a_key_works_after_a_restore_only_if_the_operator_has_said_so` and `only_the_keys_that_are_named_are_kept_and_none_that_is_known_to_be_revoked`.
