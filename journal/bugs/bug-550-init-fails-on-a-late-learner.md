# Bug 550: `init` failed if a fourth server was still loading its model

## How it showed
An independent tester of the operator's tools found it. Of four servers, the last started 5 s after the others. `init` ended with "Connection refused"
and printed no keys, and it could not be run again. The cluster served, but the fourth server had no `cluster-id`.

## Cause
A founding waits only for the voters. `init` then asked every anchor to record the cluster's id, and took a refused connection for a final answer.

## Fix
`init` waits for each anchor as long as it waits for the voters, and names those that are late. It asks all of them at once, so one that never starts
does not keep the id from the others. If one fails, `init` still prints the keys, and then says what to write on that server.

## Test
`init_waits_for_a_fourth_server_that_starts_after_the_founding` failed before the fix. In the tester's case, all four servers now have the id.

## Cost
`init` waits 30 minutes for a server that never starts. The cluster serves meanwhile.

## Independent check
Five servers were set up with some late or hung, and all got the id. With one whose secrets folder was read-only, `init` printed the keys and said what to write there.
