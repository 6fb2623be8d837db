# Bug 996: `anchors recover --cell` missed that cell's witness

## How it showed
An independent check of the operator's tools found it. A cell's anchors had lost their disks, and its witness had the whole ledger. The command said that no anchor had one, and advised starting afresh.

## Cause
`--cell` took its addresses from the layout, which lists no witnesses.

## Fix
It adds the members that the cell's anchors list in their secrets folders, and this machine's own list if it is in that cell.

## Cost
One more request to each of the cell's anchors.

## Test
`a_cell_is_recovered_from_its_witness_by_a_command_in_another_cell`
