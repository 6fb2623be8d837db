# Bug 995: `restore` founded a cluster beside another cell's witness

## How it showed
An independent check of the operator's tools found it. Only cell-1's witness was left, with its ledger. A backup from cell-0 was restored, and a revoked key worked.

## Cause
A service's layout lists no witnesses, so the backup lacked its address.

## Fix
`backup` asks every cell's anchors for the members that their secrets folders list. Adding witnesses to the layout would have changed a message that 0.2 reads.

## Cost
One more request to each anchor in a backup.

## Test
`a_backup_is_not_restored_beside_another_cells_witness`
