# Bug 67: a stream that crashed its anchor after each token was never ended

## How it showed
An independent check killed whichever anchor had just made a token for one stream. After 50 crashes the stream was still being
run. No real request is known to behave like this.

## Cause
Any new token reset the stream's count of crashes.

## Fix
The ledger also keeps a stream's total. After more than 30 crashes the stream is put on trial whatever its progress: it is held
back until the cluster has stayed up for twice as long as before, and is then run again. It shares two such trials with other
suspects, so that harmless streams are cleared together, and is ended after failing three more on its own. Crashes with another
cause go on during the wait, so they end no stream. Making tokens for twice the wait, or for a minute, clears the record.

## Test
`a_stream_that_kills_each_owner_after_a_token_is_ended_and_no_other_is`, in the ledger.
`streams_that_make_progress_survive_any_number_of_crashes_with_another_cause` guards the other side, as does the older test
with 30 kills, which is unchanged.

## Cost
A harmless stream that has been through more than 30 crashes is now held back for a while, where before it moved at once. A
migration in the ledger's log has one more field.

## Independent check
In 199 scripted histories of ten minutes with random crashes and pauses, no harmless stream was ended while faults came a second
or more apart on average. At four a second, with tokens 1.75 s apart, 4 of 33 histories ended one: crashes by chance can mimic failed trials.
