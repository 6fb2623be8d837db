# The tests' running time

## Problem
`scripts/test` took 24 minutes on 32 cores, and had taken 10 two releases earlier.

## Where the time went
These are processor times on a 32-core Xeon virtual machine that was also doing other work, so they are upper bounds. A wrapper recorded each test's wall and processor time.

| part | core-minutes |
|---|---|
| the build, with incremental state and line tables | 155 |
| the same without either, and with the end-to-end tests as one program | 123 |
| the simulations | 100 |
| the rehearsals | 28 |
| the end-to-end tests | about 50, in 58 minutes of wall time |

All of it would take under 12 minutes if it kept every core busy, so most of the loss was in packing.

- Every test of the lab and of the programs reserved four cores. The end-to-end tests use under one on average, since they mostly wait, and most of the lab's use one.
- Each simulation reserved four cores too, and started a thread for every core.
- Each of the 28 end-to-end programs took about 30 s to compile and link, and 300 MB. The build left 24 GB on the disk, and now leaves 2.5.

## Changes
- `.config/nextest.toml` reserves what each kind of test uses, and starts the longest first. A simulation runs six seeds at once, and reserves six cores.
- The end-to-end tests are one program. The test of an abandoned grammar keeps its own, since it looks for its process's only worker.
- The full run builds without incremental state or line tables, and lints while it builds. A panic still names its line, but a backtrace does not.
- `scripts/test --crate NAME` checks one crate.

No test, seed or check was dropped. Running fewer seeds on each change was considered, and rejected for that reason: the seeds caught a wrong status on the day of this change ([bug 640](bugs/bug-640-slow-cell-keeps-a-keys-places.md)).

## Result
From a fresh clone, `scripts/test` took 19 minutes 52 seconds and 425 core-minutes, of which the tests took 14 minutes. Fault tests ran beside it on several of the 32 cores, so this does not show whether an idle machine meets the target of 15 minutes.
`scripts/test --crate ledger` took 83 s after an edit. Its first run, which builds the dependencies, took about three minutes.

## Tests that failed once
`an_anchor_that_refuses_the_backups_certificate_or_is_paused_counts_as_alive` failed under load, because an anchor answered after `SIGSTOP` had been sent to it. A process stops only once one of its threads has been scheduled to take the signal.
The rig now waits until the process has stopped.

`a_long_call_is_not_taken_for_a_hang` failed while a second build shared the machine. Its worker runs only on idle cores, and got none for long enough to count as hung. The sandbox's tests now reserve three cores each.
That does not protect them from other programs, so they can still fail on a machine that has no idle core.

`nor_does_one_break_when_a_cell_a_site_or_the_directory_is_lost` failed at a load of 240, beside an independent check, while the host was taking a quarter of the machine's time. Its `anchors recover` found a link silent, and changed nothing.
The test does not repeat that command, so the directory stayed down. The test is unchanged. A test of the Python SDK also timed out once on a connection, at a load of 120, and its cause was not proved.

`the_totals_outlive_a_cell_and_one_that_does_not_answer_is_named` demanded that a forgotten cell's last chats be missing from the totals. But the directory copies those every 20 s, and in one slow run that fell in the second before the cell was stopped.
The test now allows that nothing was lost, and demands instead that the report names the forgotten cell. In such a run it no longer shows that the restore adds anything.
