# Bug 259: a revocation ignored what a stalled anchor knew of a removal

## How it showed
An independent check of [bug 257](bug-257-commands-give-up-at-a-stall.md) removed a stolen server, whose thief undid that on its own disk by a forced recovery. `secrets rotate --revoke-old` was then run
from a copy of the secrets folder that was older than the removal, while the two honest anchors were paused for a few seconds. It sent the thief the new certificates, and reported success.

## Cause
The command chose its recipients by the word of the anchors that answered at first. A recipient that was silent then used to end the command at its next step. Since the fix of bug 257 the command
waits for that recipient, but it did not look at what the recipient knew of removals.

## Fix
Once every recipient has proved which server it is, the doubts of each are checked again, before anything is sent.

## Test
`a_thief_gets_no_certificates_because_the_anchors_that_know_of_the_removal_were_stalled`, with real processes. Without the fix the thief gets the certificates.

## Cost
None. No further request is sent, and no format has changed.

## Independent check
The test fails with the fix switched off. An independent check also killed both honest anchors as soon as `anchors remove` had returned, and started them after the thief's forced recovery. The command refused, and named the thief.
The helpers that the tests now share assert all that they did before.
