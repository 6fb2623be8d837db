# Bug 186: crashes with another cause can mimic a deadly stream, or hide one

This bug is open. It is what is left of [bug 170](bug-170-lulls-between-bursts-end-a-stream.md).

## How it showed
Both cases are in simulated time.

- **A harmless stream is ended.** Six crashes in a row each strike its owner before it has made a token, and none comes while it is held back. It ends with `stream_crashed_servers`. The tokens before that are exact.
- **A deadly stream is not ended.** All three anchors restart in turn for another cause, one every 1 to 5 minutes, for two hours. The stream is held back meanwhile, and may crash an anchor about every five minutes.

## Cause
The ledger knows only when each anchor was lost, and what it was running.

## Why it is not fixed
The first history is exactly that of a stream which crashes its anchors, and such a stream must be ended at its sixth crash. No rule can give one history two outcomes, so a fix needs
evidence from outside the ledger. These sources were considered, and none was built.

- *Whether the process died inside a pass of that stream.* An owner runs passes of its streams nearly all the time, so a kill from outside also lands inside one. And a stream that uses up memory can have its anchor killed between passes.
- *How the process died.* A stream that uses up memory gets the same `SIGKILL` that an operator sends. The kernel counts its own such kills, but not those of a daemon that watches memory, and they may be the fault of another process.
- *A trial in which the named owner does not run the stream.* That would clear a stream whose owners someone kills on purpose, but not one that six crashes strike by chance.

In the second, no calm is long enough for a trial, and each anchor also crashes without the stream. Counting those crashes against a stream is what ended harmless ones in
[bug 125](bug-125-random-crashes-end-an-innocent-stream.md) and bug 170. A delay is the smaller harm.

## An attempt that was taken out
A stream whose last owner had crashed within 2 s was given *timed* trials, which began 10 s into a lull, then 13 s into another, and so on up to 31 s. It was ended when eight owners
had crashed within 2 s of those moments. With a restart every 45 to 300 s, that ended a stream which killed its owners at once within 13 minutes, at the price of eight more crashes.
It did nothing if the restarts were under 35 s apart, or if the stream took over 2 s to cause a crash.

An independent check found two ordinary crash loops in which those trials [ended a harmless stream](bug-240-timed-trials-end-a-harmless-stream.md). Another order of the moments
would have avoided one of them, and stricter counting the other. But any such rule takes coincidences in time for proof, and what it gained was narrow: no request is known that crashes an anchor,
and without the rule such a stream is still held back for most of the time. So the trials were removed.

## Test
These are expected to fail.

- `a_harmless_stream_goes_on_although_six_crashes_with_another_cause_strike_only_its_owners`
- `a_stream_that_kills_its_owners_is_ended_although_all_anchors_keep_restarting_in_turn`

## Independent check
The first test and `a_stream_that_kills_its_owners_is_ended_and_those_that_died_with_it_go_on` give the ledger the same crashes, and ask for opposite ends. None of the sources above can part them, since a deadly stream
and a kill from outside can leave the same trace in each. Nor can a trial in a child process, since memory that the child uses up can still have the anchor killed.

A second check asked whether a stream could be ended only for crashes that leave a trace, such as a panic or a growth of memory. But a fault in a driver can reset the machine, which leaves no more than a cut of power does.
The case that first showed [bug 67](bug-67-stream-crashes-anchors-after-a-token.md) also kills each owner from outside, and requires that the stream is ended.

Never ending a stream would pass the first test, but would let a deadly one crash anchors for ever. For the second test, any count of crashes that ends the stream can also be reached by chance, as the attempt showed.
