# Bug 551: a new server lacked a privacy level that was set in the environment

## How it showed
An independent check noticed that `invite` does not copy `/etc/draftmesh/environment`, and a test confirmed it. With `DRAFTMESH_ANCHOR_PRIVACY=private`
in that file, a new server got the level `open`, and nothing said so. Each anchor applies its own level, so the new one could show chats to peers.

## Cause
`init` and `invite` sent only `draftmesh.toml`, although the package's units also read that file.

## Fix
Both commands write the strictest of three levels into the new server's settings: that of the inviter's settings, that of the file, and that of the
command's own environment, which in a container is the services' too. They warn of the file's other settings by name. Those are not copied, since
a variable may describe only the machine that has it.

## Test
`a_privacy_level_in_the_environment_file_reaches_every_new_server` failed before the fix.

## Cost
None. A level that is given only in a changed unit, or on a command line, is still not passed on.

## Independent check
The strictest level was passed on with seven forms of the environment file. By reading, inviting a server again drops a stricter level from its own settings. That was not followed up.
