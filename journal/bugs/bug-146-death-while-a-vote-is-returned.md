# Bug 146: service stops if an anchor dies while one that has just restarted is getting its vote back

This is open. It is the price of the fix for [bug 79](bug-79-restart-after-a-death.md), and loses no token.

## How it showed
A seeded search ran the same stops, restarts, cuts and hangs with and without that fix, on three and on four anchors. Each run ended with at most one anchor down. Of 1,200 runs, 52 served only with the fix, and 14 only without it.
Those were of two kinds:

- An anchor was down for over a second, and another died for good within about 0.2 s of its return. The first had not yet got its vote back, and could not get it without the second.
- Of four anchors, the one that stayed down had been given a vote in another's place just before. It used to be a learner, for which no one waits.

The anchors that run give 503 until the dead one returns or a recovery is forced.

## Cause
A voter whose process has ended loses its vote after a second. It used to keep it for 10 s, and could use it again as soon as it had heard from the others. Now it must also catch up, and two entries must be committed.
That takes longer if it has much to copy. It does not serve meanwhile, so an operator who waits for that never meets this.

## What was tried
While an anchor has no vote, the argument of [bug 78](bug-78-two-voters-then-a-crash.md) forbids it to stand in for another. Giving the vote back sooner would shorten that time, but cannot remove it.
Undoing the fix would bring back an outage for every restart in the 8 s that it gained, and the fix helped in more than three times as many runs as it harmed. So the fix stays.

## Test
`two_of_three_serve_if_one_dies_just_after_another_has_restarted` is expected to fail. It passes without the fix of bug 79.

## With a witness
Three anchors and [a witness](../witness.md) do not have this bug. It stays open for three machines.
