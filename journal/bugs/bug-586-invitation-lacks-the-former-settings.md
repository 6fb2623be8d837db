# Bug 586: a server that was invited after a failed change of settings never started

## How it showed
An independent tester of the fix of [bug 572](bug-572-edited-setting-keeps-the-old-model-out.md) found it. The tester edited `chat-template` and `context-tokens`, made the change of model go back, and
ran `draftmesh invite`. The cluster served on, but the command waited, and the new anchor exited at every start. That broke A13 in [the list](verdicts.md).

## Cause
The cluster ran with the former settings, which are in `old-settings`. The invitation carried only the edited ones, so the new anchor's model had another fingerprint.

## Fix
The invitation carries `old-settings` too, if that applies to the files which it sends. The new server is then in the same state as the others.

## Test
`a_server_that_is_invited_after_an_unfinished_change_gets_the_former_settings`, in `draftmesh/tests/servers/models.rs`, fails without the fix.
It leaves `old-settings` behind with a trial that no order follows. The tester's case was not run again.

## Cost
What `invite` sends to `join` has one more field, so both must be of this release.

## Independent check
With real processes, clusters grew from one server to three and from three to five after a change had gone back. An older `join` does not refuse the new invitation, so upgrade a new server first.
