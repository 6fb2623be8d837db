# Bug 1052: restored totals replaced those counted since a rollback

## How it showed
An independent check of the operator's tools backed up 60 chats, rolled the servers back, ran `anchors choose`, and held 20 more. After `restore --only-usage` the total was 60, and not 80.

## Cause
A sheet of totals was identified by its day and its ledger, and a ledger that is rolled back keeps its id. Two different sheets then had one id, and the one with the higher revision replaced the other.

## Fix
Each timeline of a ledger's history now counts on a sheet of its own, and a timeline begins at every start of an anchor. Beginning a sheet only at `choose` was not enough: if the gateways go back to images too, no one is asked to run that.

Each restart or election costs a sheet, of 160 bytes and a line for each key that is then used. A crash loop would fill the room and push out the oldest totals, so a day that has 32 sheets gets another only for an accepted loss.
Two histories therefore still share a sheet if an image is taken on such a day, or is restored with its memory and causes no election, and no operator accepts the rollback.
No exact cure fits in bounded room. Any restart may be the rollback, so adding two copies needs the counts as they stood at every restart, which is a sheet for each. Taking the larger of each pair of counts would still be short, and would count a condensed sheet's use twice.
A reply that was running in the image and ended in both copies counts twice, as it does after a recovery.

So the command no longer decides. It reads the service's sheets first, and adds those that the service lacks. Where the backup has a later revision of a sheet that the service holds, it prints both figures, and replaces the sheet only on a day that `--replace-day` names.
Replacing by default when every count of the backup's is the larger was rejected: the two histories of the failing case look just like that, and the replaced count cannot be had again. Where the service's revision is later but has a smaller count, the histories have provably parted, and the command says so.

## Cost
An ordinary restore after a rollback needs a second run with the flag. The command also refuses while a cell does not answer, since that cell's copy would be replaced unseen.

## Test
`a_backup_replaces_totals_that_the_service_has_only_on_a_day_that_the_operator_names`, the tests in `server/src/setup/restore/only_usage.rs`, `a_backup_adds_what_a_rollback_lost_to_what_was_counted_since` and `a_crash_loop_takes_few_sheets_and_spoils_neither_an_accepted_rollback_nor_the_next_day`.
