# Bug 465: emptying a voter did not end a dispute that an upgrade began

## How it showed
An independent check of the fix of bug 370 found it. In simulated time, one of two voters was restarted with a release that applies a command differently, and the two stopped serving. The operator emptied the other, and the dispute began again. The fix of [bug 370](bug-370-leader-with-no-history-is-copied.md) caused it.

## Cause
The emptied voter must copy the leader's state, since it would differ again if it applied the commands for itself. So a replica dropped its history if it started with a dispute on its disk.
But a dispute restarts only a replica that has agreed with another since it started. The upgraded one had not, and went on with the history that it had read from its disk.

## Fix
The leader now decides when it sends a snapshot (`Applier::snapshot`). A replica with which it is in dispute gets no history, unless the leader has agreed on that history's first state since it started. That is what such a replica got before bug 370 was worked on.
The history is no longer dropped at a start, so a third anchor still gets it, and can settle the dispute.

## Test
`emptying_either_of_two_voters_ends_a_dispute_that_an_upgrade_began` fails without the fix whenever the voter that was not upgraded is emptied. It fails for either voter if the history is always sent.

## Cost
None is known.
