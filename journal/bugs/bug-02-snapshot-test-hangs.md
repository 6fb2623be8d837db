# Bug 2: the test of a stalled snapshot failed and never exited

## How it showed
`storing_a_snapshot_holds_up_neither_commits_nor_stopping` failed after 120 s and then hung. With 16 at once on two cores, 9 of 300 runs did
so. Each backtrace that could be taken had the thread that stores a snapshot waiting at the test's barrier.

## Cause
The test was wrong. Its barrier was for two threads, but a replica also encodes its state to digest the first checkpoint. The digest
could take the test's turns at the barrier, and leave the stored snapshot with no partner. In such a run the test had not stalled a stored
snapshot at all, so it also checked less than its name says.

## Fix
The barrier is replaced by a lock that holds up every encoding. The test waits until a snapshot's file exists, and only then commits and
stops. A failure drops the lock, so the test exits.

## Test
The test itself. It passed 600 of 600 runs, 16 at once on two cores.

## Independent check
The diagnosis is right, and the new test is stricter: it knows that a stored snapshot is stalled, and every wait has a limit. It passed 320 of 320 runs, 16 at once on two cores.
