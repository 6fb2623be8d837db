# Bug 1079: a rolled-back directory and a lost cell waited for each other

## How it showed
An independent check of the cells revoked a key, and took the directory back to earlier images. A cell that those listed was gone.
`anchors choose --directory` waited in silence and failed. `cells forget` was refused, and advised `choose`. Meanwhile keyed requests got 503, and keys could not change.

## Cause
`choose` accepted the loss only once every listed cell had confirmed the repeated revocations. A directory that is rolled back forgets no cell until the loss is accepted.

## Fix
The loss is accepted as soon as the directory itself has committed the revocations. `choose` and `recover` then wait for the cells, as before. After 10 s they name those that are missing, and `cells forget` works meanwhile.

## Cost
None is known. The commands still fail unless every cell has the revocations or has been forgotten.

## Test
`a_rollback_that_undid_a_revocation_is_accepted_although_a_cell_is_lost`
