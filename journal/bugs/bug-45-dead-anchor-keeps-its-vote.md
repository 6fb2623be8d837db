# Bug 45: after a short stall, a dead anchor kept its vote beyond 15 s

## How it showed
An anchor died, and a survivor stalled for half a second 8.5 s later. A restart at 17 s, which the documents call safe, then waited for the
dead anchor for ever.

## Cause
The leader counted the 10 s of silence from zero again whenever its lease lapsed, and so did every new leader.

## Fix
Every voter keeps its own time of when it last heard each other voter, whoever leads, as in [bug 42](bug-42-failing-leader-takes-a-vote.md).
The leader goes by the longest silence that they report.

A change of model restarts every anchor, and relied on the same 15 s. It now also waits until no silent anchor has a vote.

## Test
`a_dead_anchor_loses_its_vote_in_time_whatever_stalls_or_elections_come_meanwhile` and
`a_change_waits_for_as_long_as_a_silent_anchor_keeps_its_vote`.

## Independent check
In simulated time, a survivor was stalled for 1 s at fifteen moments between 8.5 and 13.5 s after a death, and two of five anchors died at once. A restart at 15 s was always safe.
