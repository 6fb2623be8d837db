# Bug 2030: a replaced server's first backup dropped the lost server's own settings

## How it showed
In an independent check of the operator's tools, the one server that had an `allow-origins` setting made the nightly backup. It was lost, and replaced under its name. The next backup replaced the only copy of that setting.

## Cause
On one server a setting that differs has been edited since, so the new backup may replace it. The command took the same name for the same server, although the runbook says to reuse the name.

## Fix
A backup records its server's fingerprint, as the secrets folder has pinned it. A backup with another fingerprint is another server's, and may not lose a setting or a version of a file.
If either has no fingerprint, as in a backup of 0.4.0, the name still decides.

## Test
`a_replacement_under_a_servers_name_is_another_server`.
