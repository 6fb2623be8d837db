# Bug 706: `restore` overwrites what survives on a witness

## How it showed
An independent check of the operator's tools found it. Keys and revocations from after the backup were lost, though the witness had them.

## Cause
The founding did not import the witness's folder.

## Fix
`restore` gathers that folder with the others.

## Test
`what_only_a_witness_knows_is_kept_and_listed_and_can_be_revoked`
