# Bug 1708: `backup` dropped the list of terminals after a lost disk

## How it showed
In an independent check of the operator's tools, a pilot lost its data folder and was brought back. The next backup replaced the only copy of a terminal's row and its count of tokens.

## Cause
A row that a whole list lacked was taken to have been forgotten, although the new ledger had never had it.

## The rule and the fix
Only a ledger that once had a row can show that it was removed. A backup now [records the ledgers' histories](bug-1707-revisions-of-two-histories.md), and drops a row or lowers a count only if every one of them has been continued.
The rows that it carries over are marked, since the next night's ledger does continue tonight's, and would otherwise drop them then.

Refusing to replace the file was rejected: the nightly backup would fail after every lost disk, for the sake of counts that can simply be kept.

## Cost
Such a row stays in that file until the terminal's count has caught up, or the backup is restored.

## Tests
`a_backup_takes_a_pilots_later_page_after_a_restart_and_keeps_its_terminals_after_a_lost_disk` and `rows_that_were_lost_with_their_ledger_stay_in_every_later_backup`.
