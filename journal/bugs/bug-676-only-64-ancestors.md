# Bug 676: a disk from before a pilot's last 64 starts needed an operator

## How it showed
It was a known issue. Such an image does not rejoin the grown cluster by itself. It serves nothing, and `anchors choose` brings it back.

## Cause
Each start of a pilot founds a ledger, and a ledger listed 64 ancestors.

## Fix
A ledger lists 4,096 ancestors, which is a start every day for eleven years. When the list is full, it forgets the run that logged fewest entries, and not the oldest. A pilot that crashes in a loop therefore forgets only those runs, and never an operator's order.

Some limit must remain. A run and a restored copy of it differ only in a random id, so telling every ancestor from every such copy takes a record of each start. Taking an unlisted ledger for an ancestor would erase a restored pilot's own commits by a guess.

## Cost
Each start adds about 17 bytes to the log's header and to every report, up to 70 KB. The format is unchanged.

## Test
`an_image_from_before_many_starts_of_the_pilot_rejoins_by_itself` and `no_number_of_short_runs_makes_a_pilot_forget_a_long_one_or_an_order`.
