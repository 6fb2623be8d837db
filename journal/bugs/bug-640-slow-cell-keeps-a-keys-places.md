# Bug 640: a key within its limit is refused beside a slow cell (open)

## How it showed
It was a known issue of version 0.2.

## Cause
A round of leases leaves out a cell that takes over a second to answer, and only that cell can give its places up.

## What was considered
No change was made. A move needs two answers from the slow cell, and a request waits 2.5 s for places. A longer timeout would seldom save it, and would hold up every other key's round. A fix needs rounds that run for each key apart.

## Test
`a_keys_only_place_moves_from_a_cell_that_is_slow_to_answer_the_directory` is expected to fail.
