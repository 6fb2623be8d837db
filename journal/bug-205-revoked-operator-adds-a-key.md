# Bug 205: a revoked operator key can add a key through a restored pilot

This bug is open.

## How it showed
An independent check of [bug 137](bug-137-restored-pilot-gives-up-its-commits.md) revoked an operator key after a pilot had grown, and restored the first server from an image of its time alone. While that server was cut off,
the revoked key added another key there. The new key then worked on every server, even if the operator kept the others' side. That breaks D7 in [the list](../docs/verdicts.md).

## Cause
The pilot cannot know of the revocation, which is the open part of bug 137. It writes the new key to its secrets folder, and any ledger takes whatever keys a folder has and it lacks.

## Why it is open
A grant does not record who added it. If it did, a ledger could refuse a grant from a folder whose author has been revoked. But a ledger that has been started afresh, or recovered, takes honest keys from the folders in just that way,
and their author may have retired since. Those confirmed keys would be lost. To tell the two apart, a grant must also record the ledger and the run that confirmed it, which changes `grants.json`, the ledger's state and the link.
That has not been tried. [The runbook](../docs/runbooks.md#the-ledger-has-split) says to look for keys that the operator did not make.

## Test
`a_key_that_a_revoked_operator_adds_on_a_restored_pilot_does_not_work_on_the_other_servers` is expected to fail.
