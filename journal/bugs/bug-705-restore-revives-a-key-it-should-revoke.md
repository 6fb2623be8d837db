# Bug 705: `restore --revoke NAME` leaves that key working

## How it showed
An independent check of the operator's tools found it. The command succeeded, and gateways accepted the key.

## Cause
The name was revoked before the founding added the keys in the other machines' folders.

## Fix
`restore` gathers every surviving folder first, and then revokes and lists what the founding will import. If the list changes, it asks again.

## Test
`what_only_a_witness_knows_is_kept_and_listed_and_can_be_revoked`
