# Bug 137: a restored pilot gives up what it confirmed before it met the other servers

This is partly fixed.

## How it showed
A pilot grows to several servers. Its first server is then restored from an image of its time alone, and started while it cannot hear the others. It serves from that image,
and confirms replies, erasures and changes of keys. When the others call, it cleared its log and copied theirs, so all that it had confirmed meanwhile was gone, with no operator's choice.

That breaks the promises that a node with an old disk catches up before it answers, and that nothing confirmed is lost (O2, O3, B3 and D7 in [the list](../docs/verdicts.md)).

## Cause
The image says that there is no other anchor to ask, so the server cannot know that it is old. The fix of [bug 6](bug-06-restored-pilot.md) has it yield to the others, whatever it has logged.

## Fix
An anchor that is about to drop any command for another branch's sake first makes a durable copy of its log and snapshot, in `given-up-*` files that only its user can read. It then yields as before.
A warning and the alert `DraftmeshLedgerGivenUp` tell the operator, who can [put the copy back](../docs/runbooks.md#draftmeshledgergivenup). An anchor keeps at most three copies.

Erased text must leave a running anchor's files within 15 minutes, or the retention if that is less. A log may already hold text that was erased almost half of that time ago, so a copy stays for the other half.
Only time in which the anchor serves counts. It is recorded in a file's name, so neither a restart nor a clock can prolong it.

With real processes, a key that was added and one that was revoked while the server was alone both held on all three servers afterwards, with no operator. A response that it had stored
got 404, and got 200 on all three after the runbook's steps.

## What is still open
The server answers from its old image until it meets the others. Its disk and its network are then exactly those of a pilot that has only restarted, which must serve.

What it confirmed is unreadable once it has yielded, and is lost if no operator saves the copy. Two ledgers cannot be merged, so one side's clients lose whichever is kept. A longer stay would break the promise on erased text.
The server could instead stay out with its disk until an operator chose. But an anchor with an old disk must come back by itself within a minute (D4), and a server that had been alone for
a tenth of a second would leave the cluster with two voters.

## Test
`replication/tests/scenarios/given_up.rs` brings a copy back, fails the disk while it is made, and checks when it is deleted.

The open part is `what_a_restored_first_anchor_commits_is_kept_although_no_operator_acts`, which is expected to fail. It replaces a test of the same case that looked only in the logs.

## Cost
An anchor that gives up commands needs room for a second copy of its ledger, and rejoins only when it has written that. If the disk is too full, it stops and keeps its log.
It cannot tell which commands were committed, so the alert may fire after a recovery that lost nothing. No format has changed.

## Independent check
There has been none of this fix yet.
