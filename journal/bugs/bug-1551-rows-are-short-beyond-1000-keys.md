# Bug 1551: beyond 1,000 keys in a day, a key's row in `usage` can be short

## How it showed
Clients used 1,379 keys in one cell. The report's totals were right, but nine of its 1,222 named rows lacked a chat that their clients had received. Those chats were under *all others*.
[With five cells and 20,000 keys](../a-state.md#usage-and-terminals), 1,030 of 4,574 rows were too low, and no branch had a row until a fault began new sheets.

## Cause
Each sheet of the daily totals has lines for the first 1,000 keys and branches that it sees. A report adds up the sheets of several cells and days, and a cell begins another sheet after some faults.
So a key can have a line in one sheet and none in another, and its row does not say that it is incomplete. Keys and branches share the 1,000 lines, so busy keys can also leave a branch with none.

## Fix
A report now works out which rows can be short, and ends their names in *(at least)*. A row is whole if each of its keys has a line wherever a sheet counted some of that model's use under *all others*.
So every figure is exact or is called a lower bound, in the table, the CSV file, the JSON and the dashboard alike. The limit of 1,000 lines remains, as the manual says.

A line for each of 20,000 keys would fill a ledger's 16 MiB of totals in about a month, and changes what the ledger records. Leaving out every row that may be short would leave out nearly all of a month's.

## Test
`a_row_has_all_its_keys_use_or_says_that_it_may_not`
