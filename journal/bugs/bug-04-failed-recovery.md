# Bug 4: after a recovery that failed, its source made a voter restart without end

## How it showed
In an independent check, `recover` failed because the survivors could not reach each other. Its source was switched off, and the other
two served again by themselves. When the source returned, one of them restarted 73 times in 20 s. If the other was paused meanwhile, both
erased their disks.

## Cause
The source had begun a later generation, which outranked the ledger that served though it had committed nothing. Any call from it
restarted a running anchor. The next run asked only the voters, never saw why it had restarted, and was called again.

## Fix
A fork is pending until its first entry is committed, and the leader logs no command on it before then. A pending fork counts only for
the entries that it kept, so a newer log cancels it: the source drops its own entry and rejoins. [Bug 3](bug-03-returning-anchor.md) has
the whole rule.

A call from another branch no longer restarts anyone. The anchor asks the caller for its report, and restarts only if its own log yields
to that one. It first writes the caller's address to its disk, so that the next run asks there too.

## Test
`the_source_of_a_failed_recovery_rejoins_and_disturbs_no_one`, `a_failed_recovery_from_a_stale_log_gives_up_nothing`, and the two searches in
`random_recoveries.rs`, which also require that restarts end once the faults do.

## Cost
A running anchor takes up to 200 ms longer to notice a recovery. The changes of format are those of bug 3.

## Independent check
Further seeded searches, with wider faults, moving members and recoveries that are cut short, found no loss and no endless restart.
