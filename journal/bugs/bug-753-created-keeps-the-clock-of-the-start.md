# Bug 753: `created` kept the clock of the anchor's start

An independent check of the core found it. Anchors started three days slow and were corrected, and new replies were still dated three days ago.

## Cause
The date was the one at start-up plus the time since, so that a simulation could set it.

## Fix
A real anchor reads the machine's clock for each request. Only a simulation counts from its start. Nothing is ordered by that date, so the fix costs nothing.

## Test
`the_date_follows_a_clock_that_was_corrected_after_the_start`.
