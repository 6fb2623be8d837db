# Bugs 1707 and 1709: pages of two histories were compared by their revisions

## How it showed
Independent checks of the operator's tools and of a service of cells found three cases.

- A cluster was restored from an old backup by mistake, and three documents were added. `backup` then replaced the only copy of the later documents and terms (1707).
- A second `restore`, of the right backup, kept the page of that mistaken one, and said nothing (1707).
- A change reached only the directory, which was then lost. The new directory gave its revision to another page, so a form that had been opened earlier overwrote confirmed terms (1709).

## Cause
A revision counts changes. A ledger that has lost some counts on from an earlier number, so a higher revision need not be a later page, and an equal one need not be the same page.

## The rule
A revision orders only its own history.

## Options
| option | verdict |
|---|---|
| a chain of digests in the page | not built: 0.4.0 refuses a page with an unknown field, and the chain needs a bound |
| a digest beside the revision in the API | not built: a script that sends only the revision would still overwrite |
| raise the revision by a large step when a loss is accepted | not built: the unchanged page would then outrank a later one that a returning server's folder still has |
| compare the ledgers' ids | not enough: a pilot's id changes at every start, and a rollback keeps it |
| **eras within the revision** | built, for forms and for `restore` |
| **the ledger's history in the backup** | built, for `backup` |

## Fix
The high bits of a revision name an era (`protocol/src/page/revisions.rs`). A restore begins one. So does the first change after an operator has accepted a loss, or in a directory that replaces another, from ledger version 23.
An era has a 16-bit mark that is drawn from the new history, so two histories that part share an era once in 65,535 times. A cluster that has lost nothing still counts 1, 2, 3.

`restore` takes the later of two pages of one era. Between eras it describes both and asks, for this server's folder and for every other server's.

A backup records each ledger's history of timelines. It may be replaced by one with a changed page only if that ledger has continued this history, which also holds across a pilot's restarts and a recovery that lost no write.
Otherwise the new page must include every setting and document of the old. If either backup has no history, as in an outage, the eras decide.

## Cost
A script that adds 1 to its last revision gets one 409 after such an event. A scripted restore may need `--page`. A backup grows by up to 70 KB for each cell, and reads each cell once more.
Histories that parted under 0.4.0 share era 0, so `restore` still compares those by number.

## Tests
`the_page_of_a_mistaken_restore_replaces_neither_a_backups_nor_an_open_forms_unasked`, `a_restore_asks_about_a_page_that_has_parted_on_another_server`,
`a_new_directory_gives_no_page_the_revision_of_one_that_was_lost_with_the_old` and `two_histories_that_part_share_no_revision_and_neither_follows_the_other`.
