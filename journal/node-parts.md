# A replica in parts, each with one writer

## The problem
Everything that the tasks of a replica shared was in one struct, `Node`. Any file that took it could write any field, so a reader had to search the
crate to learn who set a flag. Nothing said which flags could be true together. The imports of 20 files formed a circle, so none of them could be read first.

This code guards against lost commits, so the aim was a change of structure with no change of behaviour.

## What we chose
**`Node` is a list of parts, and no part imports it.** `Cluster` is the replica's view of the members and the leader, and most files need little else.
`Standing` says how far the replica has got in rejoining, `Condition` what may keep it from leading, and `Foundings` what it has pledged.
`Elections`, `Appointments`, `Gates` and `Transfers` each keep a private field that was once open to all.

**Flags that depend on one another are enums.** Only a leader can be stalled, unreached or waiting for a slow quorum, so those are fields of `Role::Leading`.
The task in `health` is given the only sender of the role. A replica can keep lost writes only while it awaits an operator's choice, so those two flags became one `Option<Hold>`.

**What only the running tasks share is not in `Node`.** Four fields moved into `health::Monitor`. Two of them are written by other tasks, which each own the sender.

**A handler does not call the dispatcher.** The circle had three causes. The messages used types from the files that handle them, `Node` used types from files
that took it, and handlers sent their own requests through `rpc::dispatch`. The first two needed only moves. Two handlers never ask their own replica, so they
now call `Cluster::ask_other`. The witness's half of `deputy` became `appointment`.

| | before | after |
|---|---|---|
| fields of `Node` | 44 | 19 |
| atomic flags among them | 11 | 0 |
| atomic flags that moved into a part | | 6 |
| files that import `Node` | 29 | 15 |
| files whose imports form a circle | 20 | 0 |

The last row follows each `use` to the file that defines the item, and leaves out tests.

## How we know that nothing changed
The simulation is deterministic, and `scripts/simulate 0..96 --digests` prints a digest of each seed's whole history. Those 96 seeds, and the first 12 that have cells,
gave the same digests before and after. The tasks are polled in the same order as before, and no `await` was added, moved or removed.

The simulation has one thread, so it cannot show one difference. A stalled leader now publishes that fact just before it falls silent, and not just after.
Both happen with no `await` between them.

## What we did not choose
| option | why not |
|---|---|
| One task that owns all the state, as in etcd's Raft. | Every read by a link's task would become a message, which changes when a vote or a read is answered. |
| One enum for a replica's phase, such as waiting, founding or running. | Those are not exclusive. A replica that awaits a choice can also be gathering pledges for a recovery. Considering it showed [bug 1500](bugs/bug-1500-a-hold-outlasted-a-recovery.md): the hold outlasted that recovery. |
| An enum for each of the other six flags. | Each is a fact of its own, such as a veto or a coming stop, so an enum would exclude no combination. |
| Parts for the 15 files that still take `Node`. | They start the parts, need a `Report`, or send a request that their own replica may answer. Each of those needs most of the parts. |
