# Bug 83: a stream that was being revived could expire, or be reported as cancelled

## How it showed
An independent check found three cases by reading the fix of bug 8, and a test showed each. In a full cluster, a stream that waited
for room to be revived expired under its connected client. A resume during that wait was told that the stream had been abandoned.
And the reader of a reply that had been revived and had finished got `stream_cancelled` from a replica that lagged.

## Cause
Until it had an owner again, the stream was treated like any other that had ended. A gateway believed an anchor's word that a
stream was abandoned whenever it had found that stream ended, in whatever way.

## Fix
While a stream awaits revival it is described as unfinished, and each report that it is followed restarts its retention. A
gateway accepts the end "abandoned" only if it found the stream abandoned.

## Test
`a_stream_that_waits_for_room_to_be_revived_is_kept_for_as_long_as_it_is_followed` and
`a_resume_finds_a_stream_that_waits_for_room_to_be_revived_unfinished` in the ledger, and
`a_reply_that_has_finished_is_not_cut_short_by_a_replica_that_missed_its_revival` in the gateway.

## Cost
Heartbeats have a different effect on the ledger's state than before.

## Independent check
The code was read for a lost request to revive, a change of anchor during the wait, an unstored response that waits, and the making of room in storage.
Nothing new was found. The wait for room was not tried with real processes.
