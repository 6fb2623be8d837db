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
Scripted histories of random crashes ended harmless streams at their 31st crash, because trials that they had failed by chance long
before still counted; now only later trials do (`trials_that_a_stream_failed_by_chance_early_on_do_not_end_it_after_thirty_crashes`).
The older rule of six crashes without a token still ended a harmless stream in 30 of 399 histories of ten minutes, all with more than
one fault a second. That is [bug 125](bug-125-random-crashes-end-an-innocent-stream.md).
