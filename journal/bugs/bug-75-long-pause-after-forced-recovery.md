# Bug 75: a forced recovery paused replies for over 8.5 s

This bug is only partly fixed: see [the later breach](#a-later-breach).

## How it showed
In an independent check at peak load, all three anchors lost power and two returned. After `draftmesh anchors recover`, replies
stayed paused for up to 9.3 s, against a limit of 8.5 s. Under half of all such losses passed the limit.

## Cause
Two anchors must prefill all text again. At the reference cost, 105,000 tokens each take 6.6 s, and the command takes up to a
second. A simulation of the same case showed two losses beyond that:
- The prefill took about 20 passes, which grew shorter towards the end. Each paid a pass's fixed cost, and decoded the streams that were ready.
- After a loss of power every anchor still counts as alive. Some streams went from one dead anchor to the next, were blamed for
  three crashes, and were then placed as suspects, one at a time.

## What was tried first
- Streams that have moved are prefilled in as few passes as the limit on a pass allows. While they need over 2 s of prefill, that
  limit is 1 s and not 0.5 s.
- An orphan is not placed on an anchor that has not been heard from since two others restarted.

In the simulation, the longest pause from when the anchors served again fell from 7.59 to 7.38 s with the usual amount of text. With a
tenth more text it fell from 8.30 to 8.07 s, which is still too long once the command's time is added. The prefill alone then takes 7.3 s, so
no scheduling can keep the limit for every amount of text.

With real processes, on a machine whose load was two to three times its cores, the check still failed: five of eight losses passed the
limit, by up to 1.6 s. The command itself took up to 2.1 s there. In one loss, one anchor had a quarter more text to prefill than
the other. The leader evens that out only to within a second, and the reason for the uneven start was not found.

## Fix
The prefill now begins during the outage (`anchor/src/main_loop/outage.rs`). An anchor that has no KV blocks, and has not rejoined a second after its start, replays its disk into a
scratch copy of the state (`replication/src/preview.rs`). It prefills every reply that was running there, as a standby on a slow link does, and throws the tokens away.

That disk may be old, or belong to a ledger that will not survive. This cannot change a token, since a block is named by its model and its text, and nothing else is taken from the scratch copy.
Blocks of streams that the ledger no longer holds are erased once the anchor has joined. No stream could be blamed for a crash at this point, so the anchor runs only text
that the same model has already run and survived.

With a tenth more text than usual, the simulation gives these pauses. They were 8.07 s.

| from the anchors' start to the command, s | longest pause, s |
|---|---|
| 1 | 7.0 |
| 3 | 6.3 |
| 5, as in the test, with eleven seeds | 5.5 to 5.6 |
| 20 or 400 | 1.0 |

So the gain depends on the wait. A recovery that is forced the moment the anchors have started gains little.

With real processes, on a machine whose load was five times its cores, the check that showed the bug passed. Its four losses of power paused replies for at most 6.7 to 7.8 s, the command included.

## Test
- `after_a_forced_recovery_replies_go_on_in_time`
- `after_a_forced_recovery_replies_with_more_text_than_usual_go_on_in_time`
- `what_an_anchor_has_prefilled_from_an_old_disk_is_erased_once_it_joins`

## Cost
While an anchor works off a large backlog of moved streams, the replies that already run there get a token only about once a second.

An anchor that waits for a quorum now runs its model, and about half of that work is for streams that go to another anchor. While it reads its disk, it holds a second copy of the state.
Text that the others erased while it was down can be in its KV cache until it joins, as it is [on its disk](bug-166-stopped-anchor-keeps-text.md).

## Independent check
Before the prefill during the outage, the first test gave 7.27 s in each of three runs, and between 7.26 and 7.27 s with nine other seeds. By reading, the longer passes come only when
some reply pauses for over 2 s anyway.

A second check read the prefill during the outage. Its token is dropped before anything is appended, and a stream that the anchor is given replaces the prefill of the same id.
No test had compared the tokens afterwards, so `prefilling_during_an_outage_changes_no_token_and_leaves_no_room_reserved` now does. It ends outages during and after the prefill, with a forced recovery or the third anchor's return,
while one anchor has an older disk. Every reply equalled the oracle's, and no KV room stayed reserved.

## A later breach
On 924c784, beside the test suite, the fourth of four losses paused 7 of 418 replies for over 8.5 s, and for 8.63 s at most. In a second run, while that load ended, the longest pause was 7.65 s, and 7.34 s for 7f62e5f beside it.
In all three runs the command took longer at each recovery. In the run that failed, it went from 0.7 to 3.0 s.

### Its cause
An anchor builds its state only once it has rejoined. So after the order it applies every entry since its last snapshot, at about 0.11 ms each on a busy machine. Its prefill during the outage begins with the same work, and so is late too.
The logs of 4949b8c show this, on a machine with about three times as much work as cores:

| loss of power | entries since the oldest snapshot | the command, s | longest pause, s |
|---|---|---|---|
| first of four | 5,534 | 0.85 | 7.56 |
| second | 9,496 | 1.25 | 7.41 |
| third | 13,534 | 1.53 | 7.17 |
| fourth | 17,671 | 2.36 | 8.63 |
| the only one, after 200 s of load | those of about 150 s | 2.73 | 9.38 |

In the run with four losses no anchor ever took a snapshot, because each restart began the wait for one afresh. That was [bug 421](bug-421-restarts-put-off-compaction.md), which is fixed.
But the last row needs no restart. Snapshots are up to 270 s apart, so any forced recovery at peak load can meet a log that is too long.

With bug 421 fixed, and on a still busier machine, the four losses paused replies for 8.65, 7.65, 7.04 and 8.19 s. At the first, the command took 1.57 s with only 5,211 entries. So on such a machine a short log can be too long as well.

### Where the time goes
An independent check profiled two anchors through one such recovery, after 50 s at peak load, in the optimised build that the tests use. Each applied 4,501 entries in about 0.24 s of processor time, or 0.05 ms for each.
They took almost 3 s from the election to their service, on a machine with over six times as much work as cores.

| part of applying an entry | share of the samples, % |
|---|---|
| checksums of the streams that it changes, and the like | 21 |
| decoding the command | 12 |
| the checksum of the state's small fields | 6 |
| waking the state's readers | 5 |
| the rest, which is mostly the changes themselves | 56 |

No waste dominates, so nothing was changed. The digests of checkpoints took a quarter as much time again, but on other threads, and no entry waits for them.

### What was considered
Neither of these was built.

- Snapshots could be taken every 45 s or so at peak. An anchor that is away would then need a snapshot far more often, which is one of the conditions under which [bug 370](bug-370-leader-with-no-history-is-copied.md) loses data.
  With full storage, each snapshot also writes and checks about 120 MiB.
- The state that is computed during the outage could become the anchor's own. No disk records how much of its log is committed, so that state could be taken only in the middle of applying the log, and only if the log had not changed.
  A mistake there would give wrong answers. It would also not help a recovery that is forced at once.

### Its test
`a_forced_recovery_takes_at_most_a_second_although_the_last_snapshot_is_two_minutes_old` is expected to fail. Simulated time does not pass while commands are applied, so it counts those after the order and charges the measured time for each.
The same check found that it fails for the bug's own reason: over 18,000 commands are applied after the order, which come to 2.0 s. It sets the interval of compaction and the time for a command itself, so a fix that changes either must change it there too.
It does not show the breach with a short log on a very busy machine.

## The state is rebuilt during the outage
Two changes took the ledger's work out of the pause. They were measured only together, since a survivor that copies the whole ledger gains nothing from the first.

- The log's header now records an entry that is known to be committed. While a replica waits, a twin of its machine applies the log that far (`replication/src/applier/early_replay.rs`). The prefill starts from that state too, so the disk is replayed once and not twice.
- A survivor keeps its snapshot and its entries if the new ledger kept a later entry of the same leader, which proves that its log is the start of the new one. It is sent only the rest.

The second made unfinished copies common. A voter now never goes on from one, and takes its old files back if no whole copy is left. The test above passes, unchanged.

These are single losses of power at the peak, with the order 5 s after the anchors' start, and a load average of 65 to 95 on 32 cores. The earlier program was a release build, and the later one the slower build of the tests.

| ledger | command before, s | after, s | longest pause before, s | after, s |
|---|---|---|---|---|
| after 200 s of load | 2.59 | 0.77 | 8.68 | 7.28 |
| a second loss, 25 s later | 3.65 | 0.74 | 9.39 | 6.91 |
| full, with a snapshot of 298 MiB | 10.13 | 1.02 | 15.63 | **9.51** |
| a second loss | 4.93 | 0.97 | 9.98 | 7.83 |

A second run with the full ledger, on a quieter machine, gave 7.95 s. With the order 30 s after the start, it gave 1.27 s.

What is left is the prefill, which takes 6.6 s unless the outage gives it a head start. With a full ledger, reading and decoding the snapshot used up the whole 5 s, so the limit can still be broken by an order that comes that soon.
Both survivors prefill the same replies first. Sharing them out might save another 1.7 s at this wait, but placement would have to know who has which, so that was not built.
