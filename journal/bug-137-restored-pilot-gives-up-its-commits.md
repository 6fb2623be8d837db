# Bug 137: a restored pilot gives up what it confirmed before it met the other servers

This is open.

## How it showed
A pilot grows to several servers. Its first server is then restored from an image of its time alone, and started while it cannot hear the others. It serves from that image,
and confirms replies, erasures and changes of keys. When the others call, it clears its log and copies theirs, so all that it confirmed meanwhile is gone, with no operator's choice.

That breaks the promises that a node with an old disk catches up before it answers, and that nothing confirmed is lost (O2, O3, B3 and D7 in [the list](../docs/verdicts.md)).

## Cause
The image says that there is no other anchor to ask, so the server cannot know that it is old. The fix of [bug 6](bug-06-restored-pilot.md) has it yield to the others, whatever it has logged.

## What was tried
No change has been tried. Its answers from the old image cannot be prevented, short of making every pilot wait for an operator at every start.

The loss could be. The server could keep its disk and wait for an operator's choice, as [two recovered sides](bug-03-returning-anchor.md) do. But it would then no longer yield by itself
once it had served a single request, and bug 6 requires that it does. Setting its log aside for an operator to read would still leave those replies unreadable to their clients.

## Test
`what_a_restored_first_anchor_commits_before_it_meets_the_others_is_kept`, which is expected to fail.
