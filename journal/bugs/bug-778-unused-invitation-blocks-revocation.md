# Bug 778: an unused invitation makes `rotate --revoke-old` refuse

## How it showed
An independent check of the operator's tools found it. The command took a working server for a thief.

## Cause
`invite` pinned a new key for that server before anyone had received it.

## Fix
The key is pinned when the invitation is used, and the old pin is put back if the server does not take it.

## Test
`an_invitation_that_is_unused_or_refused_leaves_a_working_server_trusted`
