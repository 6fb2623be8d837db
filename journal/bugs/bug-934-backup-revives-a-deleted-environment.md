# Bug 934: a backup kept a deleted `environment` file, which opened private chats after a restore

An independent check of the fix of bug 714 found it. No release had it.

## Cause
A backup carries over the files that only the earlier one has. The privacy levels were compared before that, and a variable in `environment` overrides the settings.

## Fix
They are compared afterwards too, and the backup asks for another name if a file that it would carry over loosens one.

## Test
`a_file_that_is_carried_over_never_loosens_a_setting`.
