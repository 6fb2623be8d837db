# Bug 712: a failed backup in a container empties the last good one

## How it showed
An independent check of the operator's tools found it. It took only the manual's command.

## Cause
The shell's redirection emptied the file before `backup` began.

## Fix
The container mounts the current folder, and `backup FILE` writes the file itself.

## Test
`in_a_container_the_backup_command_writes_its_own_file` checks the text of the manual and the Compose file. It runs no container.
