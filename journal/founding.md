# Founding once, and forcing a recovery

## The problem
In 0.1 the anchor with the lowest id founded a cluster whenever every voter's disk was empty. An independent check
replaced anchors 0 to 2 by 3 to 5, erased the old machines and let them boot. They founded a second ledger, and running
gateways switched to it: live streams were told that they had been erased, and erased ones came back. Anchors with empty
disks cannot tell whether they are a new cluster or the retired machines of an old one.

## Options
| | verdict |
|---|---|
| a `--found` flag, as etcd's `--initial-cluster-state new` | not built: it stays in the unit file, which is what a retired machine boots with |
| a permit in the secrets folder that founding uses up | not built: services cannot write there, and every earlier copy of the folder still has it |
| a cluster id made with the secrets | not built: two foundings would share it, and their logs could then mix |
| **an operator's command, as `cockroach init`** | chosen |

`draftmesh anchors found` asks every voter, and orders one run of one anchor to write the first entry. The order names that run's
boot id, so it cannot act later. The id is drawn then, and recorded in `secrets/cluster-id`. A gateway that lacks the file keeps the
first cluster that serves it. What is left: someone who runs `found` on retired machines that never got the file, from a folder that
never got it, founds a second cluster, and a gateway that lacks it too and then restarts may take that one.

## A forced recovery is the same order
`anchors recover` has the survivor with the newest log write a membership of the survivors, under the same cluster id and a later
*generation*. Replicas exchange entries only within one generation. That fences the missing, whose logs and snapshots may hold
commits that the survivors have now given up; openraft would otherwise stop on a conflict below its commit index. At first a replica that met
a later generation emptied its disk if it was ahead of the fork. That lost data, and [bug 3](bugs/bug-03-returning-anchor.md) has the rule that replaced it.

The log is never changed under a running Raft. The anchor replaces its own process instead, with `exec`, and the command repeats
its order. A replica whose digest differs is repaired in the same way, so no cursor, cache or lease made from the old state outlives it.

A survivor may be left as the only voter. A copy of its disk from that time would later serve alone, so on a restart such a voter
asks every member.

`--trust-disk` is the automatic form, and needs no generation: it is plain Raft, for a disk that has caught up since it was last
empty. [dead-voters.md](dead-voters.md) has its model.

## Smaller findings of the same check
- An anchor added again at a new address was never dialled, since the address in a founder's flags overrode the log's. That now holds
  only for members that have been there since the founding. Gateways had the same fault.
- The last founder, on a new disk, knew only removed machines. An anchor that gets nowhere now also asks whoever has called it.
- A clock at 1970 is before every certificate's start. TLS now takes the later of the clock and 2025, and the anchor warns.
- With a hung disk the anchor stopped, but its runtime waited for the stuck thread. With `fdatasync` made to hang, it now exits after
  61 s and says why. A thread that the kernel will not release still keeps the process listed.

## Retired machines that are restored from copies
An independent check replaced all three anchors, and then booted the old ones from copies of their disks, as from VM snapshots. They had the
right cluster id and a quorum of their own. Running gateways took their list of anchors and dropped the real cluster within 0.6 s: 122 streams
ended in errors, and erased ones came back. A gateway now ignores any anchor that it has seen removed, until other anchors list it again. One that
has restarted remembers nothing, so its `--anchors` must not name retired machines.
