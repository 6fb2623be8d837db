# Bug 926: a backup to a symbolic link left the safe copy old

## How it showed
An independent check of the operator's tools found it. `backup LINK` succeeded, replaced the link by a file, and left its target unchanged.

## Cause
The earlier backup was read through the link, but the new one was renamed over it.

## Fix
The link is resolved first. One that leads nowhere is refused, as before.

## Cost
None.

## Test
`a_backup_to_a_link_replaces_the_links_target`
