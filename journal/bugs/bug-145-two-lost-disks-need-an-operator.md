# Bug 145: if most voters lose their disks at once, service waits for an operator

This is open. It is the price of the fix for [bug 138](bug-138-retired-anchors-with-no-record.md), and loses no token.

## How it showed
Two voters of three start on empty disks, beside a third that has every commit. They used to copy its log and serve. They now serve nothing until `draftmesh anchors recover` is run, and say so. That breaks D4 in [the list](verdicts.md).

## Cause
The two were a quorum, so they may have committed what the third lacks, and nothing is left that could say.

## What was tried
Call the third anchor A, and take three runs that are alike until it last hears from the others.

1. The other two lose their disks at that moment. A has every commit.
2. They go on for a few seconds, confirm an erasure or a revocation, and then lose their disks.
3. They are replaced and erased, and their secrets folders are put back to that moment.

All three then start with the same files, so any rule serves in every run or in none. The first fix of bug 138 served. In the second run that silently undoes what was confirmed, and in the third it makes a second cluster.
Both are worse than an outage that one command ends, so the anchors wait. The command says what may be lost, and in the first run it loses nothing.

One lost disk is enough if the third founder has never stored an entry, and has not yet lost its vote. That looks just like a run in which it committed with the second, and was then replaced by a new server.
The first command could wait for every founder, but then the death of one would stop a new cluster until it had lost its vote, and with `--trust-disk` for good.

If one of the two disks is an old copy and not empty, no anchor can tell that more than one was lost, and they still serve from the longest log. That is [bug 443](bug-443-old-copy-hides-a-second-lost-disk.md).

## Test
`two_members_that_lose_their_disks_still_take_the_log_of_a_third_that_is_up_to_date` used to pass. It has the same steps, and is now expected to fail.
So is `one_disk_that_is_lost_before_the_third_founder_has_had_an_entry_needs_no_operator`.

Two other tests asked for the same, and now force a recovery before they check that nothing was lost: `two_empty_disks_wait_for_the_third_and_take_its_log_on_an_operators_order` and
`two_voters_that_lose_their_disks_wait_for_a_learner_and_then_for_a_forced_recovery`.

## Independent check
The three old tests asked for service in the first run above, which no rule can give without losing commits in the second. So they were wrong to demand it, and the one that is expected to fail keeps the demand on record.
The two replacements have the same seeds, faults and limits, and still check every acknowledged command. They now also fail if anyone serves before the order, since a recovery is then refused.
But the one with a learner ignored every restart, where the old one allowed none. It now allows only those that the recovery asks for.

## With a witness
Three anchors and [a witness](../witness.md) do not have this bug. It stays open for three machines.
