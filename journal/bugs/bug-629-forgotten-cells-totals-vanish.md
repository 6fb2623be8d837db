# Bug 629: a forgotten cell's totals and terminals vanished

## How it showed
It was a known issue of version 0.2. An independent check saw 30 chats fall to about half after `cells forget`, with no remark in the report.

## Cause
Only the cell had them, and a report named as missing only the cells that were still listed.

## Fix
The directory copies each cell's totals every 20 s and its terminals every ten minutes, and `forget` hands those over. It adds an empty sheet for each day that may be short, which every form of the report shows.

Copying to another cell would have made each hold every other's sheets, and condense its own early.

A backup has every cell's list of terminals, and the restored ledger takes it in. Their tokens are recorded as inherited ones, so a repeated restore counts none twice.

## Cost
The directory keeps up to 16 MiB of sheets, and every cell's terminals.

## Test
`a_forgotten_cells_totals_are_kept_and_the_report_says_which_day_may_be_short`, `a_terminal_that_only_a_forgotten_cell_had_seen_stays_on_the_list` and `the_list_of_terminals_is_restored_with_the_totals`.
