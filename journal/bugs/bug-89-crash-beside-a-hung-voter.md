# Bug 89: two of three serve nothing if one restarts while the third is hung

This is fixed for an orderly restart. It stays open for a crash, where it is the price of the fix for [bug 78](bug-78-two-voters-then-a-crash.md).

## How it showed
An independent check stopped one anchor's process for 15 s, and restarted another. The two that ran served nothing until the stopped one went on.
Before the fix for bug 78 they served at once.

## Cause
A voter whose process is stopped keeps its vote for 5 minutes, and a voter that restarts waits for every other.

## Fix
An anchor that is told to stop says so whenever the leader asks it about a silent voter. The leader then takes the vote of a voter that has been silent
for 10 s, although its process exists. The anchor waits for that while it hands its streams over, for 4 s at most.

## What was tried
A crash gives no such notice. The argument in bug 78 holds for a stopped anchor as it does for one that is cut off, so while it is away the cluster can be ready for only one of two events:

| the next event | with the vote kept | with the vote taken |
|---|---|---|
| another anchor dies, and the stopped one goes on | service goes on | an outage, until the dead anchor is repaired or a recovery is forced |
| another anchor crashes and restarts | an outage, until the stopped anchor goes on or is restarted | service goes on |

The vote is kept, because the machine of a stopped process still runs, so that outage is the easier one to end.

## Test
`an_anchor_can_be_restarted_in_good_order_once_another_has_been_hung_for_15_s`.
`two_of_three_serve_if_one_crashes_and_restarts_while_the_third_is_hung` is expected to fail.

## Cost
Beside a hung voter, an anchor takes about 2 s longer to stop. If it is then not started again, the hung voter cannot stand in for it. A report of silence has one more field.

## Independent check
In 40 seeds, an anchor was restarted at random moments of its preparation to stop, while the hung voter went on before or after. Nothing was lost, and service always resumed once it had gone on.
The code shows that the restart for a change of model gives no notice, so it counts as a crash here.

A second check tried to serve in both rows of the table, by letting A go on with a restarted B if it has seen C hung throughout. That is not safe. A may itself be paused for a moment, in which C goes on and commits with B. If C then hangs again
and B returns on an old disk, A has seen nothing that differs from a plain crash. So one of the two outages must stay.

## With a witness
Three anchors and [a witness](../witness.md) do not have this bug. It stays open for three machines.
