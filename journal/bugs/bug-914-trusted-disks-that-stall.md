# Bug 914: trusted disks that stalled paused replies for too long

## How it showed
An independent check of the core made each sync stall for 0.47 s, with `--trust-disk`. Replies paused for 3.8 s, against a limit of 2.5.

## Cause
With that flag a write is synced twice, and a commit waits for the write before it too, so it takes four syncs. The pause was two commits. A reply's first token is committed beside a heartbeat that is in flight, and its second
token was left out of any heartbeat that began before that commit had ended.

## Fix
The first token is now sent ahead as a copy, and the next heartbeat repeats it with all that follow. The same check then gave 2.3 s, against 3.9 s before on that machine.
Letting the next write serve as the second sync was not built, since two commits would still take six syncs.

## Cost
First tokens that overtake a heartbeat are logged twice.

## Test
`a_first_token_overtakes_a_heartbeat_and_the_second_neither_overtakes_it_nor_waits_for_it`. `replies_pause_for_under_2_5_s_while_trusted_disks_stall_for_under_half_a_second` times real processes, so it runs only with `--run-ignored`.
