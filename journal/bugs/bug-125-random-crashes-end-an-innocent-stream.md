# Bug 125: frequent crashes with another cause could end an innocent stream

## How it showed
An independent check scripted histories of ten minutes in which anchors crashed at random. In 30 of 399, a harmless stream was ended
with `stream_crashed_servers`. A second search, with three streams, 0.2 to 8 crashes a second and tokens 1 to 10 s apart, ended one in 62 of 400.

## Cause
Six crashes without a token end a stream if two of them were trials, and those trials could follow calms of only one and two
seconds. Random crashes leave such lulls. The ledger ignored the evidence that anchors were also crashing without the stream.

## Fix
A running stream's record now notes when an anchor that was not running it is lost. Such a stream is ended only once it has also
failed a trial after a calm of 10 s or more. Its trials begin as soon as they did before, and their waits double as before.
With the fix, the second search ended no stream in the same 400 histories.

Crashes that strike only the stream's owner, and never while it is held back, are exactly what a guilty stream causes. They still
end it at the sixth.

## Test
`short_lulls_do_not_end_a_stream_while_anchors_also_crash_without_it`, in the ledger.
`a_stream_that_kills_its_owners_is_still_ended_after_a_crash_with_another_cause` and
`two_streams_that_kill_their_owners_are_both_ended_and_no_other_is` guard the other side.

## Cost
A guilty stream that has seen another anchor lost crashes nine owners in place of six, over about half a minute more. The ledger's state
holds one more flag for each running stream.

## Independent check
A wider search, with bursts of crashes and slower first tokens, still ended a harmless stream in 158 of 1,500 histories. The rule for more than 30 crashes also ignored the new flag.
Both are [bug 170](bug-170-lulls-between-bursts-end-a-stream.md). Up to four guilty streams at once were always ended.
