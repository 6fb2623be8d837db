# Bug 762: a witness's orderly restart beside a hung anchor stopped the service

## How it showed
An independent check of replication hung one of two anchors, and restarted the witness with SIGTERM. It waited for the hung one for ever.

## Cause
A witness, like a directory's node, exited at once, without first having the hung voter's vote taken away.

## Fix
Both now leave through `Ledger::leave`, as an anchor does.

## Test
`a_witness_that_is_asked_to_stop_beside_a_hung_anchor_does_not_wait_for_it_afterwards`.

## Cost
Stopping takes up to 4 s longer beside a hung voter.
