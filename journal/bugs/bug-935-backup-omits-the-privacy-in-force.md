# Bug 935: a backup omitted the privacy that another server imposed

## How it showed
An independent check of the fixes to backups and cells found it. One server's `privacy = "private"` bound the cluster. It was restored from another server's backup, and terminals drafted chats.

## Cause
`backup` saved this server's files, but not what the ledger knew. The same restriction was lost when its server was removed, or was invited again after losing its disk.

## Fix
What an operator has chosen [outlives its anchor and its ledger](../what-peers-may-have.md#when-the-strict-server-is-gone). `backup` and every invitation ask the members for it, and each secrets folder has a copy for outages.

## Cost
A folder has one more file, and a backup one more field. Removing a strict server no longer loosens anything.

## Test
`a_backup_keeps_the_privacy_that_another_server_imposes`, `a_removed_servers_privacy_outlives_it_and_then_the_ledger` and `the_only_private_server_is_private_again_when_it_is_invited_after_losing_its_disk`
