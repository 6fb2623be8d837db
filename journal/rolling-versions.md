# Changing a release one server at a time

## The problem
A link was refused unless both ends had the same version, and a ledger kept the version that it was founded with. So every change to a message or a command stopped the whole cluster,
and a change to the state also lost its data. All builds printed the same `--version`.

## Links
Each end gives a range, and the link has the newest version in both. The greeting's first ten bytes are unchanged, and hold the newest version. A program from before the ranges
therefore reports its usual mismatch, and is recognised by its number.

## The ledger
As with etcd's cluster version, one version is in force. The leader raises it when every member, learners included, says that it can run the next. Until then a release can be rolled back.
A snapshot is encoded under the version in force, since two releases must compute the same digest, or the upgraded replica would be outvoted.

| where the version could be recorded | verdict |
|---|---|
| In the machine's state, raised by a command | An old release would learn of it only by failing to decode, after it had joined and voted. |
| In a new kind of entry | It would also need a field in the snapshot's header, in each report, and in a recovery. |
| In the membership | Chosen. The log, each snapshot and each report already hold one, so a release is refused before Raft starts. Raft's precondition on the last membership also makes a raise fail if someone has joined since the members were asked. |

Raft stores nothing beside its members, so each member holds the number. The first attempt used `append_membership`, which refuses any change to a member's own fields, so nothing was raised. `SetNodes` allows it.

A member that is rolled back between its answer and the raise cannot be protected. It stops with a clear error, and its disk is whole.

`tests/releases.rs` rolls four anchors through three releases of a toy machine under writes, with a rollback before the raise. Each anchor is away for long enough to need a snapshot that another release may have encoded.

## `--version`
A build script would have had every end-to-end test compiled again after each commit, since they share the programs' package. The `git-version` macro is expanded in the three `main` files alone, so only those are linked again.
