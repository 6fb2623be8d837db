# Bug 443: an old copy of one disk hides the loss of a second

An independent check found this as a remark under [bug 145](bug-145-two-lost-disks-need-an-operator.md), which is an outage. This case loses confirmed data, so it is listed by itself.

## How it shows
In simulated time, one anchor of three is cut off while the other two commit a text. One of those two is then started from a copy of its disk that is older than the text, and the other on an empty disk.
All three serve without the text, and no one is told. That breaks O2 and O3 in [the list](verdicts.md). The same holds if both are started from old copies.

It takes two disks that are lost together, which [the runbook](../../docs/runbooks.md#two-disks-are-lost-together) says is more than the promises cover. Two empty disks are noticed, and wait for an operator.

## Why no fix is possible
The text was only on the two disks that are gone, so nothing can bring it back. The anchors could at most refuse to serve, but they cannot know when to.

Take a second history, in which the two commit nothing after the copy is made. The first then restarts on its own disk, and the second on an empty one. Only one disk has been lost, so the three must serve again by themselves (D4).
Every disk holds the same in both histories, and the third anchor has heard the same. So any rule serves in both or in neither. A gateway may have seen the later commit, but gateways keep no record of it and may have restarted too.

Waiting for all three disks before each commit would not help, since a cluster must go on while one anchor is cut off (A12).

## Test
`an_old_disk_and_an_empty_one_serve_all_that_the_copy_has_under_a_history_that_shows_the_loss` checks what still holds: nothing older is lost, and whoever saw the write can tell.
`a_disk_that_has_missed_nothing_serves_beside_an_empty_one_and_one_that_was_cut_off` has the same steps without the text, and passes.

## Independent check
The argument holds. With 12 seeds, all three served without the text, both from an old disk and an empty one and from two old disks.

The check added two steps. Real anchors commit heartbeats all the time, so in the second history the two must lose power as the copy is made, and stay down until the same moment. No clock then tells the histories apart, and nor does a file's inode or age, since a copy of the whole device keeps those.

The anchors could also give up D4 and wait for an operator beside an empty disk, as they do for two in bug 145. That would turn one lost disk into an outage, and still leave this bug.
Two old copies look exactly like a power cut of those two anchors, with no disk lost at all. To refuse that, the anchors would have to wait for an operator whenever a majority had restarted, and that operator would know no more than whoever put the copies back.

## Beside a running gateway
A later independent check pointed out that a gateway which keeps running has seen the lost commits, and still answered 404 with no warning. That case is fixed: [the gateway compares histories](../precedence.md#a-rollback), and answers 503 until an operator accepts the loss.
The tests are `a_gateway_serves_nothing_from_servers_that_were_rolled_back_until_the_loss_is_accepted`, `nor_does_it_from_a_pilot_that_was_rolled_back` and `a_rollback_is_noticed_exactly_if_it_loses_a_write_however_far_the_ledger_goes_on`.

A ledger of version 20 counted no writes, so no gateway noticed its rollback. [Release 0.2 is now refused](../shutting-out-0.2.md), and nothing is served under that version.

## After a gateway's restart
A gateway now writes what it has seen to its secrets folder, at most ten times a second, and uses that after a restart. A restore from a backup founds another cluster, and so needs no further command.
The tests are `a_gateway_that_has_restarted_refuses_a_rollback_and_nothing_else` and `a_gateway_that_has_restarted_notices_that_the_data_folders_were_rolled_back`.
The argument above still holds where every gateway's folder was rolled back too, since no node then has a trace of the writes.

## A last attempt to refute the argument
Someone who had not written it went through every node that might hold evidence.

| node | what it has |
|---|---|
| the anchor that was cut off, and kept running | Nothing later than the partition. The copy is later than that, so it looks like a disk that is ahead. |
| the emptied anchor's secrets folder | The last membership and the keys, both of which are already compared. Recording every write there would be a second log, which a server's image rolls back too. |
| a learner or a witness | If it has the write, it keeps its disk and asks for a choice ([bug 948](bug-948-later-disks-are-overwritten.md)). With a witness a commit is on three disks, so these two lose nothing. |
| a gateway | The history that it has seen, which it uses unless its own folder was rolled back. |

So evidence is used wherever it survives, and the argument stands where none does. The fault is listed in [the promises](../../docs/promises.md#what-no-system-could-tell).

## An attempt to wait if the third anchor was cut off
A later reading of the known faults questioned the argument's premise. The harmless history does not have just one lost disk: it also has a partition and a restart. So the voters might wait after those three faults.
An independent check of the ledger had meanwhile shown a revoked key working again on real processes.

This was built, in commit 491193cd, in the narrowest form that still caught that case. A replica that had served, and then ran for half a second with no leader, recorded that on its disk. Three voters asked for `anchors recover` if:

- one disk was empty;
- a second had that record;
- the third had restarted, and had either applied over 16 entries more than the second held, or was over 2,000 entries behind it.

| check | result |
|---|---|
| the independent check's case | 503, where it had been 200 |
| a power cut of two servers, with one disk lost | still needed no operator |
| the crate's generated faults | passed |
| `an_empty_disk_does_not_help_elect_a_replica_that_is_behind` and `a_forgotten_vote_does_not_bring_back_a_deposed_leader` | **failed**: the cluster never returned |
| seeds 17 and 29 of the simulation | **failed** in the same way |

Those tests cut one anchor off, empty a second one's disk, and stop the third, whose disk is sound. They require service once the third is back, as the promises do: an anchor with a lost disk returns by itself.
The three disks and everything that the anchors hear are then the same as in this bug, so no rule can pass both. Waiting only if the emptied anchor was the last leader might have passed, but only by luck: a leader's image is just as stale as a follower's.

The commit was reverted. It would have replaced a loss that needs a restored image, which the manual forbids, with an outage after faults that need no mistake. It also left most of the bug: two old copies, or a third anchor that was off and not cut off, still looked harmless.
The operator who was asked would have known only what the manual already tells them.

A witness prevents the loss, and a later disk that returns now [pauses the ledger](bug-1617-rolled-back-anchors-serve-beside-a-later-disk.md).
`an_old_disk_and_an_empty_one_serve_nothing_beside_a_voter_that_was_cut_off_from_them` is expected to fail.
