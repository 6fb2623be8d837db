# Bug 928: a restore with a chat template hangs

## How it showed
An independent check of the operator's tools found it. The two joining servers exited for lack of the template, and `restore` waited for them.

## Cause
It is that of [bug 678](bug-678-join-lacks-named-files.md).

## Fix
That bug's fix cures it, and the case that first showed it now passes.

## Test
No test restores a chat template. `a_new_server_gets_the_settings_and_their_files_as_they_are_when_it_joins` covers the sending of named files, with `invite` and a language file.
