# Bug 229 (open): the copy of a running gateway can end the original's streams while that is silent

It is left from [bug 217](bug-217-gateway-copied-while-it-runs.md). It was found by reading, and shown in simulation and with two real processes that had one id. It has not been tried on real virtual machines.

## How it showed
A virtual machine is copied from its memory while its gateway runs. At any later time, one of the two gateways is paused or cut off for longer than `--grace`. Its clients lost the rest of their replies in two cases:

- The other exits, and the silent one is not heard again before its streams are given up.
- The other still runs. The anchors ask it about the silent one's streams, and it releases them.

By reading, the two also made the same ids for streams without an `Idempotency-Key`, so that one's request could be refused as a conflict with the other's.

## Cause
Both have the same id, so the ledger takes what one does for the act of the other.

## Fix
A gateway counts ten ticks a second while it is linked, and says the count on every link. Its `Hello` has the count too, and says which of its connections the link is for. One process has one link at a time for each.
So if an earlier link has said a higher count than a later one began with, the anchor has heard two processes, whether together or in turn (`gateways/copies.rs`).

It sends a nonce on the later link, and asks nothing there about abandoned streams. That gateway derives a new seed from the nonce, takes a new id and a new lock, and greets every anchor again, so that the new id holds the streams that it follows.
The ledger stops believing any exit of the old id, whose lock is now on two machines.

The first form of this fix looked for two links that lasted together for 2 s. It missed a copy that started while its original was silent, and could take a link that ended late for a second process.

That left two ways to lose a reply although the original had been heard long after the copy was made. Both are closed by keeping the highest count of each connection in the ledger, where the heartbeats that an anchor sends anyway carry it.

- The anchor that asked the copy had restarted, or had never been linked to the original. Now an anchor sends the ledger's counts after each `Hello`, four times a second, and before every question about abandoned streams.
  The gateway compares them with what it has said on each connection, and takes a new id if one is higher. An anchor could not do that for it, since a committed count can overtake a `Hello`. But no process has said less than has been heard from it, however late the news comes.
  One count for all connections would not do, since a copy that reaches other anchors than its original can count just as fast.
- The copy exited without ever linking, and a node beside it reported that. Now a gateway writes each count to its file in `/dev/shm` before it says it, and the report of an exit has that count. The ledger disbelieves an exit whose count is below one that it has heard.

A copy could also cancel its original's streams while that was not silent at all, which was [bug 295](bug-295-copy-cancels-its-originals-replies.md).

### An exit whose count is unknown
A neighbour that could not read the copy's file reported an exit with no count, and that was believed. It was so under the Debian package, which was [bug 442](bug-442-anchor-cannot-read-the-count.md), and under `compose.yml`,
where each container had its own `/dev/shm`. A file that has been deleted, or [a full `/dev/shm`](bug-500-full-shared-memory-loses-the-count.md), had the same effect.

Now the ledger releases a gateway's streams only if its exit is known to have reached every count that was heard (`ledger/src/state/exits.rs`). An exit with no count still begins the grace of [bug 195](bug-195-hung-gateway-is-killed.md),
so a client that waited on a hung gateway can resume. After that, the gateway counts as silent.

So that an ordinary crash in a container still ends its responses, the two containers share a volume in memory as their `/dev/shm`. The anchor's copies of KV blocks have a mount of their own, which the gateway does not get.

## What is left
The original falls silent as the copy is made, or before the ledger has a count that the copy will not reach. That takes about half a second, for which a copy goes on counting before it finds its links dead. The copy then releases or cancels the original's streams, or exits.

No node can tell this from a machine that was moved and not copied. Take two runs in which a machine's memory is saved and then started elsewhere. In the first the old machine is destroyed, and in the second it runs on, cut off, with its clients connected.
The anchors, the new process and its neighbours get exactly the same messages in both, so they act alike. In the first run the streams whose clients have left are promised to end after `--grace`, and in the second those streams are promised to go on.
Nor can the new process tell by itself. Its clocks, its lost links and its random numbers are the same in both runs. A gateway that took a new id whenever it had lost its links would keep the second promise by breaking the first after every pause.

Stopping the gateway before its machine is copied prevents the bug. No fix is left to try, and the last two that were considered follow.

### A count that was heard and not committed
It is lost if the anchors that heard it restart, and is of no use while they are cut off. In simulation, a count was lost if every anchor lost power up to 50 ms after it was sent, and kept from 75 ms on.
An anchor that was cut off from the others said so after 0.3 s, and a gateway that has no serving anchor stops counting. So this adds little to that half second, unless commits are slow.

No fix can close this gap. An anchor may lose power between receiving a count and storing it, and then every disk and every later message is the same as if the network had dropped that count. That is the case above.
Syncing each count to the anchor's own disk has the same gap before the sync, and the others still could not learn of it from an anchor that stays down.
A count that does arrive late, after the exit, now keeps whatever has not yet been released.

### The VM generation ID
It was not built, for three reasons.

- A process cannot read it on Linux. The driver only reseeds the kernel's random numbers, and on a virtual machine that has the device, no file under `/sys` held the value. Some kernels announce a change as a device event.
  The newer VMClock device has a counter for processes, but that machine's kernel was built without it, and the units hide such devices.
- It would not tell the two runs apart. It changes whenever saved memory is started, whether or not the old machine still runs. A gateway that took a new id at that change would keep the second promise on the hypervisors that offer it, and break the first there.
- It could not be tested, since only a hypervisor can change it.

## Test
- With real gateways and whole anchors, `a_gateway_and_its_copy_each_keep_their_replies_while_only_the_other_is_heard` and `a_gateway_keeps_its_reply_if_its_copy_starts_while_it_is_cut_off`.
- With whole anchors, `a_copy_that_has_been_heard_beside_its_original_cannot_end_the_originals_streams` and the test after it. The next shows that one process is not taken for two.
- For the ledger's counts, `a_gateway_keeps_its_reply_if_every_anchor_has_restarted_before_its_copy_starts`, `a_gateway_keeps_its_reply_if_no_anchor_hears_both_it_and_its_copy`,
  `a_gateway_that_was_heard_after_it_was_copied_is_not_taken_for_dead_when_the_copy_exits` and the test after it.
- For an unknown count, `nor_is_it_if_the_copys_count_cannot_be_read` and the test after it, `an_exit_whose_count_is_unknown_ends_no_stream` and `the_containers_share_the_gateways_markers_and_not_the_copies_of_kv_blocks`.
  No container engine has run the new `compose.yml`. Real processes were given its shared folder, its users and no capabilities. A crash ended its response. An exit with a count that had been put back did not,
  and with a `/dev/shm` each it did so only before this fix.
- For a count that is late or at risk, `an_exit_ends_no_stream_once_a_higher_count_has_come_late` and `a_count_outlasts_a_power_cut_of_every_anchor_a_quarter_of_a_second_later`.
- In the gateway, `a_gateway_that_has_been_copied_takes_one_new_id_and_makes_other_ids_for_its_streams` and the test after it.
- For what is left, `a_gateway_is_not_taken_for_dead_when_its_copy_exits_while_it_is_silent`, `a_silent_gateway_keeps_its_streams_while_its_copy_runs`
  and `a_count_outlasts_a_power_cut_of_every_anchor_as_it_arrives` are expected to fail.

## Cost
The link has three more messages, of which one is sent ten times a second and one four times, and `Hello` has two more fields. A heartbeat has about 15 more bytes for each gateway, and the ledger gets no more commands.
The real exit of the process that keeps the old id goes unseen, as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md).
If both take new ids, or the other is gone for good, as when a machine is put back to a snapshot of its memory, no one answers for the old id. Those of its streams that are then abandoned stay `in_progress` in the same way.
So do those of any dead gateway whose count cannot be read, as under an older `compose.yml`. The containers' volume is emptied when both are down at once, and an exit at that time goes unseen.
The ledger keeps the count of each exit, which changes its state.

## Independent check
The rule for an exit whose count is unknown or late came after all of these checks but the last.

Two real gateways were given one seed and one lock. With the first form of the fix, each kept its reply through a pause if both had been heard together, and the streams whose clients had left were released.
A copy that started while its original was paused cancelled a reply after 81 of 300 tokens. The check therefore replaced the 2 s by the count, with which that reply came whole and the other results stayed the same.

With either form, one gateway with two addresses for an anchor kept its id and its reply while its links were reset, left half open, dropped silently or made to trickle, and while it and the anchors were paused.

[A later check](../check-after-the-fixes.md#a-sixth-check) looked only for a gateway that the count takes for a copy of itself. In 15 runs of real processes under load, gateways started 109 times and made 1023 links to anchors.
They were paused, cut off, killed and restored from old disks, and their links lost packets or were reset. None logged that it took a new id.
No gateway was copied in those runs.

Another check then copied one. Two real gateways had one seed, and each had the lock and a `/dev/shm` of its own, as on two machines. The grace was 3 s, and the original was paused for at least 12 s during a reply of 600 tokens.
The count did expose a copy to an anchor that had heard both. The check's author then added the ledger's counts.

| the copy | tokens, with counts only in the anchors | tokens, with counts in the ledger |
|---|---|---|
| was linked beside the original | 600 | 600 |
| started while the original was paused | 600 | 600 |
| started after every anchor had restarted too | 142 | 600 |
| reached only the anchor that the original did not | 157 | 600 |
| never linked, and was killed and replaced | 164 | 600 |

With no copy, a gateway kept its id and its reply through the pause and a restart of every anchor.

A further check, by someone who wrote none of this, repeated the last column with the same results. It then looked for harm to gateways that are never copied, and found none in the counts.
Ten real gateways were killed 0 to 3 s after a pause of their own, a pause or crash of every anchor, a crash of one, or no fault. Each exit was believed, and the stream ended within 4.5 s with a grace of 3 s.
None of those gateways took a new id, nor did ten more under the same faults. By reading, the ledger keeps one count for each place in a gateway's list of connections, places are reused, and the counts are forgotten with their gateway.
A forced recovery was not run. By reading, it can only lower the ledger's counts, which harms no gateway that has not been copied.

The last check looked for ordinary deaths whose streams that rule would keep. It found [bug 500](bug-500-full-shared-memory-loses-the-count.md), and [bug 501](bug-501-compose-file-outside-the-specification.md) in `compose.yml`.
With those fixed, real gateways were killed in mid-reply, just after their start, after a pause, with every anchor, and with a full `/dev/shm`. Each response was cancelled after the grace.
That of a gateway which could not make its file stayed in progress, as the cost above says. By reading, the gateway's user gains no access to the copies of KV blocks, and those stay in the same folder of the host.

A gateway opens its port just before it makes its file. In 4 of 40 starts as the container's user, the file was missing when the port opened, and in none when the first answer came. No stream can exist in between.

## A wrong check in the simulation
The new messages changed the timing of every seed, and seed 23 then failed `NoOverbooking`. An anchor had joined and been removed within 150 ms, between two of the checker's reads, so the streams that were admitted meanwhile seemed to have had no room.
The checker now also counts the listed anchors every 10 ms between its reads. Its rule is the same, seed 23 passes, and four other seeds were replayed and kept their digests.

An independent check found that the old checker was wrong, and that the new one is as strict. It logged every admission of seed 23, and ran both checkers side by side.

- The stream that took the reservations past the room of two anchors was admitted at 5696 ms. Three anchors were listed then, and 656 of 1184 tokens were reserved with it. The third was removed at 5750 ms,
  and nothing was admitted until 5962 ms, when the reservations fitted on two again.
- The new checker counts only anchors that the replica really listed between its two reads, as the old one did at those reads. In 51 seeds with no planted bug it allowed more than the old one only in seed 23.
- With the planted bug `admit-everyone`, the old checker objected in 15 of 20 seeds. The new one failed 13 of them, and in the other two it allowed no more than the old one, but another rule had failed first.
- With a planted bug that goes on counting a removed anchor's room, both objected in the same 4 of 53 seeds.

It can still raise a false alarm, if a replica applies a join and its removal within 10 ms or during a read.
