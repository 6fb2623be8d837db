# Bug 303: a joining anchor advised a forced recovery that it did not need

## How it showed
An anchor that had just joined a healthy cluster said that it was "waiting for 1 of the voters ()", and advised `anchors recover` if they were lost. It said so until the leader reached it,
so if a firewall closed its port, it went on saying so. No token was wrong or lost.

## Cause
A newcomer starts Raft as soon as the leader has registered it, with an empty log. Until the leader's first message it knows of no leader and no voters, and `health::watch` took any replica without a leader
to be waiting for a quorum of the voters that it knew.

## Fix
An anchor that knows of no voters says that it is waiting to catch up with the leader. `Awaited::leader_among` decides that, both for a running replica and for the survey of one that is starting.
If the voters really have no quorum, they say so themselves.

## Test
`a_newcomer_that_has_no_log_yet_waits_for_the_leader_and_advises_no_recovery` closes the newcomer's port, in simulated time. Without the fix, the newcomer waits for a quorum of no voters.
No case is known in which the survey finds a log that lists no voters: every log begins with a membership, and is purged only once a snapshot holds one.
So `a_newcomer_advises_no_recovery_if_the_newest_log_lists_no_voters` gives the survey such a log directly. It fails without that half of the fix.

## Cost
None. No format has changed.

## Independent check
It found no case in which a newcomer is led to do harm, and changed nothing. With the fix switched off, the test fails for the reason above. All but the last of these ran in simulated time.

- A newcomer that starts after two of three voters have died names the three voters and advises a recovery.
- If it has been registered and has no log when they die, it says that it waits for the leader, though there is none. The voter that is left advises the recovery, which then brings back both. If all three have died, there is nothing to recover from, and the command says so.
- In a healthy cluster a newcomer's status still named the voters and advised a recovery for about 0.4 s, until it was registered. That is too short to be logged, and a real newcomer's log had no such line.
