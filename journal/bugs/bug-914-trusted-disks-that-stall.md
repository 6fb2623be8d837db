# Bug 914 (open): trusted disks that stall pause replies for too long

With `--trust-disk`, disks whose syncs each stall for nearly half a second can pause replies for 3.8 s, against a limit of 2.5.

An independent check of the core found it. With that flag, a commit is synced twice before it is acknowledged. The same disks gave 2.0 s without it. No fix has been tried since it was found.

**Test.** `replies_pause_for_under_2_5_s_while_trusted_disks_stall_for_under_half_a_second` is expected to fail. It times real processes, so it runs only with `--run-ignored`. It gave 4.7 s in one run on a busy machine, and was not run without the flag. Two loads whose long replies had all begun before the stalls stayed under the limit.
