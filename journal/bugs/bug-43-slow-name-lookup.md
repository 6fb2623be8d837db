# Bug 43: no link could be made while the first name server was down

## How it showed
Each lookup took 5 s and succeeded. After two anchors had been paused for a second in turn, none served until the name server was back.

## Cause
A dial had 1 s, its lookup included, and every dial looked the name up anew.

## Fix
Each name keeps the addresses from its last lookup that succeeded (`crates/link/src/names.rs`). A dial uses those at once, and starts a new lookup in
the background. Only a name's first lookup is waited for, and that wait is not counted in the dial's second.

## Test
`a_slow_lookup_does_not_use_up_the_time_for_a_dial` and `a_name_keeps_its_address_while_lookups_hang_or_fail_and_then_follows_a_move`.

## Cost
When a name moves to another address, the first dial after that still goes to the old one.

## Independent check
The fix held on reading. Its test of a name's addresses failed in 12 of 300 runs on two busy cores, since it used up tokio's budget for a task, and has been mended.
