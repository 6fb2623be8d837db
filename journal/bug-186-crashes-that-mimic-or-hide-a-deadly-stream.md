# Bug 186: crashes with another cause can mimic a deadly stream, or hide one

This bug is open. It is what is left of [bug 170](bug-170-lulls-between-bursts-end-a-stream.md).

## How it showed
Both cases are in simulated time.

- **A harmless stream is ended.** Six crashes in a row each strike its owner before it has made a token, and none comes while it is held back. It ends with `stream_crashed_servers`. The tokens before that are exact.
- **A deadly stream is not ended.** All three anchors restart in turn for another cause, one every 1 to 5 minutes, for two hours. The stream is held back meanwhile, and may crash an anchor about every five minutes.

## Cause
The ledger knows only when each anchor was lost, and what it was running.

## Why it is not fixed
The first history is exactly that of a stream which crashes its anchors, and such a stream must be ended at its sixth crash. No rule can give one history two outcomes.
How the process died does not tell them apart either: a stream that uses up memory gets the same `SIGKILL` that an operator sends.

In the second, no calm is long enough for a trial, and each anchor also crashes without the stream. Counting those crashes against a stream is what ended harmless ones in
[bug 125](bug-125-random-crashes-end-an-innocent-stream.md) and bug 170. A delay is the smaller harm.

## Test
These are expected to fail.

- `a_harmless_stream_goes_on_although_six_crashes_with_another_cause_strike_only_its_owners`
- `a_stream_that_kills_its_owners_is_ended_although_all_anchors_keep_restarting_in_turn`
