# Bug 933: no leader is elected if only one voter reaches a quorum, and its log is behind

## How it showed
It was found during the work on [bug 759](bug-759-handover-to-an-anchor-that-cannot-win.md). Of four voters, the leader is cut off, and two others reach the fourth but not one another. If the fourth lacks the last entries that they have, nothing is served, although it is connected to a quorum.

## Cause
A voter refuses a candidate whose log is behind its own. The voters with the longer logs reach no quorum, and only a leader sends entries.

## Fix
A voter that has had no leader and no new ballot for a second asks the others where their logs end. If a quorum has no leader either, it copies the latest of their logs, with the snapshot if it needs that, and then wins an ordinary election.

Raft takes entries only from a leader. Passing them on under the old leader's ballot would fail whenever the voter has seen a later one. So they come under a new ballot that belongs to no replica, which also keeps any leader from changing the log during the copy.

## Cost
A copy raises the term, and so can cost one more election. Only voters of this release answer, so it needs a quorum of them.

## Test
`the_only_voter_that_reaches_a_quorum_is_elected_although_its_log_is_behind` and the two tests after it. `a_voter_that_is_left_with_the_only_links_to_a_quorum_leads_it_whatever_failed_first` failed for 16 of its 20 seeds without the fix.
The model of membership now has copies that break off anywhere, beside restarts, old disks and locked voters. It finds no loss, and does find one if logs are compared by their length.
