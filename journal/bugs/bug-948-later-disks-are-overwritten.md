# Bug 948: later disks that were put back one at a time were overwritten

## How it showed
An independent check of the core rolled three anchors back, and then put their later disks back in turn, as the gateway advised. Each took the old ledger, so the only copies of confirmed writes were gone.

## Cause
Anchors that are rolled back together keep their ledger's id, and Raft believes the later term.

## Fix
Each replica keeps its state's history in the log's header, and reports it. One that starts beside replicas which have gone on without its writes takes no part, and keeps its disk.
It gives that up only once an operator has accepted the loss, and `anchors choose` first lists what it holds. Terms and indexes could not decide this, since the old copies use them again.

## Cost
The header is rewritten up to ten times a second, so a write in a disk's last 100 ms does not count. An anchor with `--trust-disk` that starts out of the others' reach makes no comparison. Nor does a disk that release 0.2 wrote.

## Test
`later_disks_that_are_put_back_one_at_a_time_are_kept_and_serve_once_all_are_back`.
Two tests show what is left, and are expected to fail: `a_later_disk_is_kept_although_its_only_later_write_came_just_before_it_stopped` and `a_later_disk_is_kept_although_its_release_recorded_no_history`.
