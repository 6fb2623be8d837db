# Bug 679: `damaged-*` files kept text past the retention

## How it showed
It was a known issue. An anchor that went on as the only voter kept the files of its corrupt disk for good.

## Cause
They were deleted only when it served beside another voter.

## Fix
They are also deleted once the anchor has had a leader for one interval of compaction. That leaves less time to salvage them. They still outlast an outage, in which the retention's clock stops and they may hold the only copy. An anchor that is cut off cannot tell that from an outage, and keeps its own log too (bug 166).

## Test
`a_replica_that_serves_as_the_only_voter_deletes_its_damaged_files_within_the_retention`.

## An anchor with no leader
The time also counts while the anchor hears another say that it serves, as when its own port is blocked. `erased_text_leaves_the_damaged_files_of_a_replica_that_cannot_follow_but_hears_the_others_serve` shows that.

## An anchor that hears no one
An anchor that hears no one keeps the files. `a_replica_that_is_cut_off_keeps_its_damaged_files_until_it_hears_the_others_again` shows that, and that they go once the partition ends.
That anchor receives exactly what it receives in `a_corrupt_disk_is_kept_until_its_replica_has_caught_up`, where the others have lost power and its files may be the only copy. A timer that lay between the lengths of the two tests
would pass both, and would delete that copy in any longer outage. A sound anchor that is cut off keeps the same text in its log, for the same reason.

Someone who had not written this argument tried three ways around it, and it stands:

- **Keep the files, and drop only the text that is due.** They are corrupt, so they cannot be parsed and rewritten. Nor does the anchor know what was erased, or whether the retention's clock has run.
- **Encrypt them under a key that the others hold.** The files matter only if the others are gone, and the key would be gone with them.
- **Take a gateway's word that the others serve.** Gateways face the public and are not trusted to order a deletion. An anchor that is cut off need not hear one either.

A removed anchor [keeps these files and says so](bug-1370-removed-anchor-keeps-its-text.md), since it cannot prove that the others have what they hold.

## The wording of the promise
Release 0.3 excused an anchor that "is stopped or waits for an operator", and an outage, and listed this bug as open. The row in [the promises](../../docs/promises.md#what-no-system-could-tell) was then widened in two ways, and each was reviewed.

**The mention of `damaged-*` files was taken out again.** "The text stays on that disk" already covers every file there.

**"Hears no other" stays. It is wider than 0.3's text, and no cure exists.** Take two runs in which an anchor with a sound disk hears no one for an hour. In the first it is cut off, and the others erase a reply. In the second the others have lost power,
nothing is erased, and one of them returns with an empty disk, so this anchor may hold the only copy of committed tokens. The anchor receives the same input in both runs, and so does the same. If it deletes text, it breaks promise 2 in the second run.

Splitting each reply's key among the anchors, so that one disk alone is useless, does not escape this. With one of three anchors down, a commit is on two disks, and must survive the loss of either. So each disk alone must yield the text.

A timer could delete just the `damaged-*` files, which the product never reads. That would not restore the row, since a sound log needs the same exception. It would also destroy, in any long outage, the copy that
[the runbook](../../docs/runbooks.md#a-disk-or-a-server-is-lost) of 0.3 tells an operator to salvage.

## An anchor that hears the others but cannot follow (bug 1372)
The review found one case that the argument does not cover. An anchor whose own port is blocked hears the others serve, but is sent no entries, and its sound log kept text that they had erased.

| option | verdict |
|---|---|
| empty the disk once the others have proved that they hold all of it | not built: a blocked port would become a lost disk, and one more fault would then need an operator |
| let the leader replicate over links that the anchor dials | not built: the anchor would regain its vote although no candidate could call it |
| **fetch a snapshot over a link that the anchor dials** | chosen |

An anchor that has applied nothing for half an interval of compaction (150 s by default), and hears that the ledger is served, asks each member in turn for its snapshot. The answer is the series of requests that a leader would send.
They pass the same gate, so a disk that has writes which a rollback lost is not overwritten. The disk only ever moves forward, and a shorter block changes nothing. Any member that serves can answer, which also covers an anchor that is cut off from the leader alone.

The snapshot comes under the leader's vote, so opening the port causes no election. If the anchor's own ballot is higher, it comes under a ballot of that term which belongs to no replica, as a [copied log](../../crates/replication/src/elections/longer_logs.rs) does.
A member never passes on a vote that names the asker. The first version did, and an existing test of divergence showed that a leader which had just restarted then led again under its old vote.

The cost is one snapshot every 150 s for as long as the block lasts. A member of 0.3 does not answer. A path that drops only large packets is no further case, since every link fails on it, and the anchor hears no one.

The tests are `erased_text_leaves_the_log_of_a_replica_that_cannot_follow_but_hears_the_others_serve`, which was expected to fail and passes unchanged, and the four that follow it in `quarantine.rs`.

## Since then
An anchor that [cannot dial out](bug-1713-anchor-that-cannot-dial-out-keeps-text.md) or [has not rejoined](bug-1714-text-stays-until-an-anchor-may-vote.md) erases too.
One that waits with a later disk now [pauses the others](bug-1617-rolled-back-anchors-serve-beside-a-later-disk.md), so they erase nothing that it keeps.
