# Bug 216: a response that was resumed by its id late in its grace could still be cancelled

The independent check of [bug 200](bug-200-reader-is-not-a-holder.md) found it by reading, and showed it in the ledger. It has not been seen with real processes.

## Cause
A chat's resume starts the grace again in the entry that answers it. A read of a response's events did not, so the old grace ran on until the gateway asked for tokens.
For a key that is over its limit on traffic, a gateway can first wait twice, for up to 10 s each time. If the grace ended meanwhile, the gateway had no reader yet and released the stream,
so a client that had come back in time lost the rest. The same happened if the gateway died before it had asked.

## Fix
`StreamAction::Hold` starts the grace again, and is logged for that purpose even if the gateway already holds the stream. A `--grace` of less than those waits can still run out during them,
so the gateway also releases no stream that a client waits to begin reading, and then revives it.

## Test
`a_read_of_a_responses_events_starts_its_grace_again`, in the ledger, fails without the fix.
In the gateway, there is `a_response_is_not_released_while_a_client_waits_to_begin_reading_it`.

## Cost
Nearly every read of the events of a running response waits for a commit, unless the response is in the background. A read or a repeat that the gateway then refuses, such as one that conflicts,
also starts the grace again. Only the response's own key can send one.

## Independent check
With real processes and a grace of 3 s, a response whose events were read briefly every 2.5 s was still running after three such reads, and was cancelled 3.9 s after the last.
One that was only polled was cancelled after 3.5 s, so a poll does not start the grace again. A gateway that waits or dies before it asks for tokens was not tried.
A second check switched off the gateway's part of the fix, and its test failed.
