# Bug 708: a recovered directory changed keys before it had read every cell

## How it showed
An independent reading of the code found it. `secrets add` could take a name that an unread cell had in use.

## Cause
Only the path for gateways checked that the directory was whole. Commands on a server use another.

## Fix
The ledger refuses every change of the keys or the page as it applies it, and every order for a cell but `forget`. Commands are not given such a directory's keys as the latest either.

## Cost
A revocation used to reach the cells that had been read, and now waits until the others have been read or forgotten.

## Test
`a_recovered_directory_changes_neither_keys_nor_cells_until_it_has_read_every_cell` and `a_directory_that_has_yet_to_read_a_cell_does_not_offer_its_keys_as_the_latest`.
