# Bug 933: no leader is elected if only one voter reaches a quorum, and its log is behind (open)

## How it showed
It was found during the work on [bug 759](bug-759-handover-to-an-anchor-that-cannot-win.md). Of four voters, the leader is cut off, and two others reach the fourth but not one another. If the fourth lacks the last entries that they have, nothing is served, although it is connected to a quorum.

## Cause
A voter refuses a candidate whose log is behind its own. The voters with the longer logs reach no quorum, and only a leader sends entries.

## What was tried
No fix has been built. What is left to try is to let a candidate fetch the missing entries from a voter that refuses it.

## Test
`the_only_voter_that_reaches_a_quorum_is_elected_although_its_log_is_behind` is expected to fail. It waits for 30 s of simulated time. With the same cuts, the cluster served when that voter was the last to lose the leader.
