# Bug 137: a restored pilot gives up what it confirmed before it met the other servers

Nothing is discarded any more. The server still answers from its old image while it is cut off, and that part cannot be fixed.

## How it showed
A pilot grows to several servers. Its first server is then restored from an image of its time alone, and started while it cannot hear the others. It serves from that image,
and confirms replies, erasures and changes of keys. When the others called, it cleared its log and copied theirs, so all that it had confirmed meanwhile was gone, with no operator's choice.

## Cause
The image says that there is no other anchor to ask, so the server cannot know that it is old. The fix of [bug 6](bug-06-restored-pilot.md) had it yield to the others, whatever it had logged.

## Fix
A log records the runs in which it took a client's command: a new or resumed stream, a cancellation, an erasure, or a change of the page, the model or [the keys](bug-178-restored-pilot-loses-a-revocation.md). When the server meets the others, it stops serving for good.
If its last such run is not one that their ledger descends from, it keeps its disk and says that the ledger has split. The others go on if they have a quorum, and the operator chooses.

Otherwise it clears its log and rejoins by itself, as before. Changes by `draftmesh secrets` do not make it wait, because its secrets folder carries them to the others' ledger.

Any anchor that is about to drop commands for another branch's sake first makes a durable copy of its log and snapshot, in `given-up-*` files that only its user can read.
A warning and the alert `DraftmeshLedgerGivenUp` tell the operator, who can put the copy back. An anchor keeps at most three copies.

Erased text must leave a running anchor's files within 15 minutes, or the retention if that is less. A log may already hold text that was erased almost half of that time ago, so a copy stays for the other half.
Only time in which the anchor serves counts. It is recorded in a file's name, so neither a restart nor a clock can prolong it.

## What is still open, and why no fix is possible
The letters below name promises in [the list](verdicts.md).

- **The server answers from its old image until it meets the others,** against O2 and D7. Its disk and its network are then exactly those of a pilot that has only restarted, so the two must act alike.
  A pilot that never served after a restart would keep O2, but then no pilot could survive a crash.
  So an operator key that was revoked after the image works there meanwhile. The keys that it adds are revoked when the two sides meet ([bug 205](bug-205-revoked-operator-adds-a-key.md)), but those that it revokes stay revoked ([bug 232](bug-232-revoked-operator-revokes-honest-keys.md)).
- **Clients of one side do not see what the other confirmed,** against O3 and B3. Both sides can accept one `Idempotency-Key` with different seeds, or replace one revision of the page, so no single ledger can
  show both. Nothing is discarded until the operator chooses which to keep.
- **The server that waits does not come back by itself,** against D4, and [keeps its text meanwhile](bug-166-stopped-anchor-keeps-text.md), against P6. To keep those two it would have to destroy the only
  record of what it confirmed, which is worse.

## Test
`what_a_restored_first_anchor_commits_is_kept_although_no_operator_acts` used to be expected to fail. It and the other tests in `replication/tests/scenarios/restored_pilots.rs` cover clusters of two and three, an
empty image, trusted disks, both choices of the operator, and a seeded search. `given_up.rs` brings a copy back, fails the disk while it is made, and checks when it is deleted.

The tests in which a restored pilot gives up a text now commit that text with a command that is not a client's, since a client's is no longer given up. Their checks are unchanged.

The open part is `a_restored_first_anchor_that_is_cut_off_does_not_answer_from_its_image`, which is expected to fail.

## Cost
- A restored pilot that has taken even one request needs an operator. Until then its own gateway gives 503, a cluster of three has two voters, and a cluster of two serves nothing.
- A log remembers 64 runs in which it was used. An older image also waits for the operator, though nothing is at stake.
- The log's header and a replica's report each have one more field.
- An anchor that gives up commands needs room for a second copy of its ledger, and rejoins only when it has written that. If the disk is too full, it stops and keeps its log.
  It cannot tell which commands were committed, so the alert may fire after a recovery that lost nothing.

## Independent check
The first fix made only the copy, which was deleted after minutes, and argued that the server could not wait because every run logs something. The check showed that a client's commands can be told from
the rest, and wrote the present rule. It also found [bug 143](bug-143-copy-brought-back-stays.md) and [bug 144](bug-144-restored-pilot-serves-within-reach.md). With real processes, the copy's files had the mode 600 and its runbook worked.

Its author tried the present rule with real processes. A response that the server had stored while alone got 200 on all three once the operator chose that side, and the others' response
did once the operator chose theirs. A key that it had revoked got 401 on all three even before the choice. The scripts of bugs 3 to 6 hold, and the seeded search passed 300 more seeds.

A second check, by someone else, found [bug 177](bug-177-gateways-follow-a-restored-pilot.md), which this fix had turned into a lasting outage, and [bug 178](bug-178-restored-pilot-loses-a-revocation.md).
It also added a key with a revoked operator key, as above, which worked before this fix too. With real processes, a pilot whose image was taken in the middle of three replies, and that only health checks and gateways called, rejoined by itself.
So did one in simulated time, after 60 seeds of restarts and partitions. A command that raced with the meeting was kept in each of 60 timings, if it had been applied. One request that ends in 503 can be enough to make the server wait.
The scripts of bugs 3 to 6 hold together with the rule of [bug 138](bug-138-retired-anchors-with-no-record.md). Without the rule, five tests fail.

That check also judged the changed tests. The old ones required a confirmed commit to be given up, which was this bug, and the new ones make the same checks of the copy. The test that was expected to fail
accepted a copy, and now requires the commit in the log itself.

A third check looked for anything outside the disk that could tell the server of its successors. Other nodes cannot, since it is cut off. A long gap since its last write is also that of a pilot which was switched off, and a fresh image has none.
A hypervisor's generation id also changes when a sound pilot is restored, and does not when only a disk is put back. So the argument stands.
