# Bug 714: a backup from a second server drops the first one's files

## How it showed
An independent check of the operator's tools found it. Files such as `join-token` were missing after a restore.

## Cause
A backup held only the files of the server that made it.

## Fix
Files that only the earlier backup has are carried over. Another server's backup is refused if its version of a file differs.

## Test
`missing_files_a_working_key_and_members_addresses_are_carried_over` and `only_the_same_server_may_change_a_setting_or_a_file_and_none_may_loosen_a_restriction`
