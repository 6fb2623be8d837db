# Bug 678: `join` lacks the files that the settings name

## How it showed
An independent check of the operator's tools found it. A new server got settings that named a certificate or a language file, but not the file.

## Cause
An invitation carried only settings, secrets and models.

## Fix
It also carries the named files that are directly in `/etc/draftmesh`. Files elsewhere must still be copied by hand.

## Test
`a_new_server_gets_the_settings_and_their_files_as_they_are_when_it_joins`
