# Bug 194: on slow disks, a stream that no one read ran on long after `--grace`

No token was wrong or lost.

## How it showed
In [an independent check](../check-after-the-fixes.md#a-third-check), other work was slowing the machine's disk. A stream with an `Idempotency-Key` was still running 35 s after its client had left,
which broke R7 in [the list](verdicts.md). With 250 ms added to every sync, such a stream ran for 51 s, which is about as long as its whole reply takes.

## Cause
Grace periods ran by the ledger's clock, which a round of the leader moves by 100 ms at most. So a round of 200 ms doubled them.
[Bug 74](bug-74-slow-disks-stretch-retention.md) had the same cause, and its fix covered only the retention.

## Fix
The ledger notes how much time the retention clock had counted at each reading of the ledger's clock (`state/grace_backstop.rs`). The leader also abandons a stream once
that time exceeds the grace by a second. Elections and rounds of 3 s or more may be outages, so they still use up none of the grace.

The decision must itself be committed. Where commits take a second or more, a stream therefore stops a few commits late, which can be more than 5 s ([bug 231](bug-231-grace-ends-late-on-very-slow-disks.md)).

## Test
`slow_commits_neither_stretch_nor_shorten_the_grace`, in the ledger, fails without the fix. `outages_with_a_moment_of_service_between_them_use_up_no_grace` and
`a_stall_before_a_client_leaves_uses_up_none_of_its_grace` guard against stopping too early.

With real processes and 250 ms added to every sync, the stream now stops after 34.2 s.

## Cost
On slow disks a client no longer has more than the grace to come back. No format has changed.

## Independent check
The test fails with the fix switched off. A search of 200 seeds, with rounds of up to 4 s, elections, restarts and followers that miss states, abandoned no stream early.
It is kept as `no_mix_of_stalls_elections_and_restarts_shortens_the_grace`, and fails if the backstop is made 3 s shorter. Slow disks were not tried again with real processes.

By reading, the notes depend only on the log, so a snapshot or a restart can only lose time. An anchor that leads soon after its restart could therefore stop a stream up to one grace late on slow disks. That was part of bug 231, whose fix moved the notes into the state.
