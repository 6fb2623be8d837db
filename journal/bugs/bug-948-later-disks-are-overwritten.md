# Bug 948: later disks that were put back one at a time were overwritten

## How it showed
An independent check of the core rolled three anchors back, and then put their later disks back in turn, as the gateway advised. Each took the old ledger, so the only copies of confirmed writes were gone.

## Cause
Anchors that are rolled back together keep their ledger's id, and Raft believes the later term.

## Fix
Each replica keeps its state's history in the log's header, and reports it. One that starts beside replicas which have gone on without its writes takes no part, and keeps its disk.
It gives that up only once an operator has accepted the loss, and `anchors choose` first lists what it holds. Terms and indexes could not decide this, since the old copies use them again.

That left three cases: a write in a disk's last 100 ms, an anchor with `--trust-disk` that started out of the others' reach, and a disk that release 0.2 wrote.
Now [every replica checks each leader](../checking-leaders.md), every write to the log records what has been applied, and a disk with no history is compared by its entries' terms.

## What is left
- **A disk that stopped between a commit and its next write.** A running ledger writes at least every 75 ms, and far more often under load. Until then the disk is just like that of a leader which crashed before anyone else had the entry, and
  that one must rejoin by itself. Only a second sync ahead of every confirmation would tell the two apart, and that would double the time of each commit.
- **Rollbacks in the middle of an upgrade.** A leader that runs release 0.2 says nothing of its log, so a replica follows it unless its own ledger has been raised to a later version. And until the voters' ledger has been raised, up to 255 of the
  last entries that release 0.2 wrote do not count. That release did not record whether they were committed, and a healthy replica may have such entries that were not.
- **A disk of release 0.2 whose terms prove nothing.** The voters may have gone on under that release and compacted their logs, or have used the same terms again. It then looks like an old copy.

## Cost
See [the design](../checking-leaders.md#the-price).

## Test
`later_disks_that_are_put_back_one_at_a_time_are_kept_and_serve_once_all_are_back`, `a_later_disk_is_kept_although_its_only_later_write_came_just_before_it_stopped`, `a_later_disk_is_kept_although_its_release_recorded_no_history`,
and the generated cases in `random_rollbacks.rs`. A later disk that the real 0.2.0 wrote was kept too.
Two tests are expected to fail: `a_later_disk_is_kept_although_it_stopped_before_it_could_record_the_commit` and `a_later_disk_is_kept_during_the_upgrade_although_its_release_had_not_recorded_the_commit`.
