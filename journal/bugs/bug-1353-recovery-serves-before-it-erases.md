# Bug 1353: a recovered ledger served its replies before it erased them

## How it showed
In an independent check, a polling client read an erased response during 3 of 5 runs of `anchors recover --replies erase`.
The command founded the ledger, waited for it to serve, and only then committed the erasures. If it died in between, the replies stayed readable.

## Options
- **Serve nothing until the operator's acceptance commits.** The list of erasures would still be only in the command's folder, so an acceptance from another machine would revive the replies.
- **Found the ledger with one ordinary erasure for each reply.** That needs no new command, but the order must fit in one message of 16 MiB, which would limit the ledger's size.
- **Found it with one command that erases them all.** This was built.

## Fix
A recovered ledger already began with a command that imports keys, which is applied before anything is served. `ImportAndErase` also erases every reply, or those that other copies had erased.

The command belongs to ledger version 22. To erase every reply of an older ledger, the recovery begins at that version. It is refused if a survivor cannot run that version, and a missing anchor must be upgraded before it rejoins.

The erasure is not counted as a write. It comes before the new ledger's first timeline, so it would take the number of a lost write and hide that loss.

## Erasures from other copies
With `--replies keep`, these at first went into the founding only at version 22, and only the first 200,000 did. Now there is one rule: the first command erases every agreed reply that the source holds, or the recovery is refused.
So it raises the version just as `--replies erase` does. Erasures of replies that the source lacks hide no text, so they do not count towards the limit, and their tombstones are committed later. Above the limit the command asks for `--replies erase`.

## Revocations from other copies
These had the same gap: a key that only a gateway or another ledger had revoked worked until the command's later commit. They are now part of the import, which needs no new version.
Private chats had no gap, since an anchor notes their loss before it serves a recovered ledger.

## Test
`a_recovered_ledger_has_no_reply_although_the_command_ends_before_that_ledger_serves` gives the order with `--wait 0s`, so that the command fails just after the founding.
The rule for other copies has two unit tests, in `anchors/replies.rs`.
