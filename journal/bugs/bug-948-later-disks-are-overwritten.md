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

## A write that the disk had yet to record as committed
It was argued that such a disk looks like one with an entry that was never committed. That is true of the entry, but seldom of the disk. A running ledger writes at least every 75 ms, so the disk has nearly always applied
other entries that the images lack, and so knows that the others were rolled back. It then compared only the writes that it had applied, found none missing, and discarded itself.

A replica that is about to give way after a rollback now first takes its whole log as committed, and compares again. If its last entries hold a write, it keeps its disk until an operator chooses.
The price is a needless choice if that write was in fact never committed, and only after a rollback.

## What is left
- **Images that are one write older than the later disk.** If the images have every entry that the disk has applied, the disk shows no rollback. It is then just like one that stored an entry which a power cut kept from all the others, and
  that one must rejoin by itself: `a_replica_that_alone_stored_a_write_before_a_power_cut_rejoins_by_itself_and_drops_it`. A second sync would tell some of these apart, [at a price](#why-there-is-no-second-sync).
  So would a record of where each voter's log ended at each start, if that anchor had run from its own image in between. That was not built, since it cannot help an anchor that stayed off. [The promises](../../docs/promises.md#what-no-system-could-tell) list the fault.

Two more cases were left while release 0.2 could take part. Its leaders said nothing of their logs, and its disks recorded only one commit in 256, in terms that a rollback may have used again.
[Release 0.2 is now refused](../shutting-out-0.2.md). The voters raise the ledger without a member that is away, and a disk of that release which then meets them waits for `anchors choose`, whatever its terms show.

## Why there is no second sync
A replica could record that an entry is committed, and sync that, before it shows the entry to any client. This was worked out from the code and from earlier measurements, and was not built.

**It would close the case only for the disks that made that sync.** One more write is known to be enough for the anchor that confirmed the write: see
`a_later_disk_is_kept_although_its_only_later_write_came_just_before_it_stopped`. But a follower can store an entry and stop, while the others commit and confirm it. No further sync reaches that disk.
In a simulated run of this, the leader went on for 300 ms, which is several more syncs. After the rollback its later disk was kept, and the follower's was overwritten.

| ahead of each confirmation | a confirmed write survives if the operator puts back | each commit takes |
|---|---|---|
| nothing more, as now | a disk that was written again after the commit | one round trip and one sync |
| a sync by the anchor that confirms | that anchor's disk | one round trip and two syncs |
| a second round to a quorum | any two of the three disks | two round trips and two syncs |

No number of rounds protects every disk that has the entry, unless each commit waits for all voters. One failed anchor would then stop the service.

**Every reply would pay for it.** These are estimates, for a commit that takes twice as long:

| figure | now | with a second sync |
|---|---|---|
| [a commit](../ledger.md) on three anchors | 3.5 to 8.3 ms | up to 17 ms |
| TPOT | a pass, of 22 to 45 ms | the same, as long as a commit fits in a pass |
| TTFT at p50 and peak load, which includes three commits in a row | 129 ms | up to 154 ms |
| the pause when the leader is lost, which includes at least three commits | under 1 s | at least three syncs longer: up to 25 ms on those disks, and 0.36 s if a sync takes 120 ms |

Fast disks on one site could afford that. The promises on pauses probably could not elsewhere. Across sites the limit of 1 s [has little margin](../release-check.md#what-the-test-suite-found), and a second round would add three round trips between sites.
The limit of 2.5 s for disks that stall again and again would have to cover two stalls in each commit. The extra syncs would also queue with those that demote a dead leader, which [already take too long on slow disks](bug-1060-demotion-is-late-on-slow-disks.md).

So the choice is between longer pauses after ordinary faults, and a loss that needs all of these: a quorum is restored from images, which the manual forbids; the images were taken and the later disk stopped within 75 ms of its only later write;
and it is put back while the old copies run. So there is no second sync.

## Cost
See [the design](../checking-leaders.md#the-price).

## Test
`later_disks_that_are_put_back_one_at_a_time_are_kept_and_serve_once_all_are_back`, `a_later_disk_is_kept_although_its_only_later_write_came_just_before_it_stopped`, `a_later_disk_is_kept_although_its_release_recorded_no_history`,
and the generated cases in `random_rollbacks.rs`. A later disk that the real 0.2.0 wrote was kept too.
`a_later_disk_is_kept_although_it_stopped_before_it_could_record_the_commit` was expected to fail, and passes unchanged.

For disks of release 0.2: `a_later_disk_of_release_0_2_is_kept_although_that_release_had_not_recorded_the_commit`, `a_later_disk_of_release_0_2_is_kept_although_the_voters_went_on_under_that_release`
and `a_disk_of_release_0_2_that_has_missed_the_raise_waits_for_a_choice_even_while_the_voters_restart`.

## Disks of 0.2 that are upgraded together with the voters
An independent reading found that the tests for 0.2's disks had been reordered, so that the voters counted a write before the later disk started. If all servers are upgraded and started together, the leader is still at version 20, and overwrote
a write whose commit 0.2 had not recorded. No program of 0.2 runs in that case, so refusing those did not close it.

**The disks cannot tell this from a power cut.** A leader sends entries before its own disk has them, so a learner with a fast disk can store any number that no voter has when the power fails. The voters' logs then end at one entry, and the
learner's goes on under the same ballot. A rollback leaves just the same. The only difference is whether the learner heard of a commit, and 0.2 stored that for one entry in 256. Even a clean stop can leave such entries, on a leader that was stopped first.

| option | verdict |
|---|---|
| the replica waits for `anchors choose` | not built: an ordinary upgrade would sometimes need an operator |
| the voters adopt the longest log, even a learner's | not built: it does nothing for a learner that starts after the election, or for entries of an earlier term |
| keep a copy of the whole disk | not built: after an ordinary upgrade, every stored reply would outlast its erasure |
| **the replica rejoins, and keeps the entries in a file** | chosen |

The rule is that an entry which 0.2 logged, and which has not been applied, leaves the log only after `storage/dropped.rs` has synced it to a `dropped-*` file. That covers a truncation and a leader's snapshot. A replica whose state is found to differ in its
first run does the same, since reused ids hide a conflict from Raft. A start appends such a file to a log of 0.2 that it continues, so the images and the file together give the later disk's writes back.

One case does show the rollback: the leader has the very ballot of the disk's last entry, and lacks that entry. Raft would have spliced the two logs. The gate now refuses that leader, and the replica waits for a choice.

**The file holds no chat's text.** At first it held whole entries, so an ordinary upgrade could leave requests where no erasure reached them, and the promises were changed to excuse that. An independent reading refuted the argument.
The disks cannot tell a rollback from a power cut, but only revocations, erasures and settings need to outlast the doubt, and they have no such text. Every other command becomes a blank entry, and there is no file if nothing else is left.

Letting the text expire from the file was the other option. A reply may be erased at once, so its text could have stayed for 15 minutes at most. That is too short for an operator, and needed a timer that survives restarts.
For the same reason no cure can save the replies in those entries, and the promises say so.

A blank entry must not share its id with the original, which another voter's image may have. So the entries that are put back get a later term, which rises with the number of originals that the log has.

**The price** is a file that an operator should delete. The anchor warns of it at every start. A member that needs a snapshot can also leave one, since a snapshot does not show which entries it had.

**What is left.** If the voters ran 0.2 again from their images, and reused the later disk's ballot, that disk looks like one that only lags or has a flipped bit. What it had recorded as committed is then not saved if it is sent a snapshot, and
its own snapshot is never saved. Nor is anything if it restarts between applying those entries and its first comparison of digests. [The promises](../../docs/promises.md#what-no-system-could-tell) list the fault.

The tests are in `dropped_entries.rs`. The one that was expected to fail required the write to stay in the learner's log, which the same disks after a power cut must not do. It now requires that the write is served again once the file is put back.

**An independent reading of that test** found it weaker than the one it replaced, and rightly so. The old one asked that the write stay in the log with no operator, and `an_upgrade_needs_no_operator_although_a_power_cut_left_entries_on_one_disk_alone` shows the same disks
for which that is wrong. The new one keeps the seed and the workload, adds two timings, and follows the write until it is served again. It did not ask what else the file held, so `no_file_keeps_the_text_of_a_chat` was added.

## Revocations and erasures are proposed again
Both cases that were left rested on one argument: a disk cannot tell whether its last entries were confirmed. A later reading of the known faults pointed out that a revocation or an erasure need not be told apart.
If it was confirmed, it must be made. If it was not, its caller was told that it might still take effect, and the ledger already copes with commands that come late or twice.

So when a leader's entries or snapshot replace entries that a replica has not applied, the log's writer first syncs those commands to a `repeat-*` file. The replica proposes them again, and deletes the file.
That holds for entries of any release. Entries that the sender of a snapshot is known to have applied are left out.

The first version repeated them however late. A review found that unsafe: a revocation names its key by name, so it could hit a new key of that name, and an erasure could hit a later reply with the same `Idempotency-Key`.
So the leader now repeats a revocation only if no change of keys or of the page has been answered since it was first sent, and an erasure only if too few entries have followed for a tombstone to have expired. Otherwise it logs that it has not, and the write is lost as before.

**What it costs.** One more sync when such a command is replaced, which is rare. An erasure or a revocation that got 503 now takes effect more often, and may do so when a failed anchor returns.
A revoked key works from the rollback until that anchor returns, since no one else knows of it.

**What is left.** Other writes in those entries are still dropped: a new key, a setting, or a reply's tokens. Repeating one that was never confirmed could undo a later change or give a second reply, so the argument above stands for them.

The tests are in `repeats.rs`.

A later reading refuted that argument for a new key and a setting, since the guard on revocations would serve them too. That part is open. `a_new_key_is_made_again_by_the_one_anchor_that_stored_it`,
in the anchor's `later_disks.rs`, shows it for a key and is expected to fail. The same steps pass for a revocation.
