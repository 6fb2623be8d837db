# Bug 186: crashes with another cause can mimic a deadly stream, or hide one

This bug is open. It is what is left of [bug 170](bug-170-lulls-between-bursts-end-a-stream.md).

## How it showed
Both cases are in simulated time.

- **A harmless stream is ended.** Six crashes in a row each strike its owner before it has made a token, and none comes while it is held back. It ends with `stream_crashed_servers`. The tokens before that are exact.
- **A deadly stream is not ended.** All three anchors restart in turn for another cause, one every 1 to 5 minutes, for two hours. The stream is held back meanwhile, and may crash an anchor about every five minutes.

## Cause
The ledger knows only when each anchor was lost, and what it was running.

## What is fixed
In the second case no calm is long enough for a trial, and each anchor also crashes without the stream. Counting those crashes against a stream is what ended harmless ones in
[bug 125](bug-125-random-crashes-end-an-innocent-stream.md) and bug 170. But the ledger had one piece of evidence that it did not use, which is how soon each owner crashed after it was given the stream.

A stream whose last owner crashed within 2 s now gets [timed trials](../docs/placement.md#a-stream-that-crashes-its-owners), which begin 10 s into a lull, then 13 s into another, and so on up to 31 s.
It is ended when eight owners have crashed within 2 s of those moments. The moments differ so that regular crashes can match only one, which was the trap in [bug 212](bug-212-slow-stream-beside-rare-crashes.md).
A first version began such a trial after any crash. Two deadly streams then disturbed each other's calms, and their test failed. Now only a crash that no other suspect explains leads to one.

With a restart every 45 to 300 s, one or three streams that killed their owners within a second were ended within 13 minutes. No harmless stream was ended in 800 histories of an hour, with three such streams in each.
Those had random crashes, regular ones in turn, regular ones of all anchors at once, or bursts, and an owner needed between 0.25 s and the whole hour for its first token.

## What is still open
**The second case remains** if the restarts are under about 35 s apart, or if the stream takes more than 2 s to crash an owner. A shorter schedule or a wider window would be matched by chance more often,
and a delay is the smaller harm. With frequent restarts the stream stays held back. One that took 10 s to crash an owner did so up to 54 times in two hours.

**The first history** is exactly that of a stream which crashes its anchors, and such a stream must be ended at its sixth crash. No rule can give one history two outcomes, so a fix needs
evidence from outside the ledger. These sources were considered, and none was built.

- *Whether the process died inside a pass of that stream.* An owner runs passes of its streams nearly all the time, so a kill from outside also lands inside one. And a stream that uses up memory can have its anchor killed between passes.
- *How the process died.* A stream that uses up memory gets the same `SIGKILL` that an operator sends. The kernel counts its own such kills, but not those of a daemon that watches memory, and they may be the fault of another process.
- *A trial in which the named owner does not run the stream.* That would clear a stream whose owners someone kills on purpose, but not one that six crashes strike by chance.

## Test
`a_stream_that_kills_its_owners_is_ended_although_all_anchors_keep_restarting_in_turn` failed without the fix.
`regular_crashes_end_no_stream_although_they_strike_its_owner_just_after_a_timed_trial_begins` fails if every timed trial begins at the same moment. These are expected to fail.

- `a_harmless_stream_goes_on_although_six_crashes_with_another_cause_strike_only_its_owners`
- `a_stream_that_kills_its_owners_is_ended_although_anchors_restart_in_turn_every_half_minute`

## Cost
A deadly stream that used to stay held back now crashes eight more anchors before it is ended, or a few less if the lulls turn out too short. The ledger's version changes.
