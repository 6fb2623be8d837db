# Bug 148: a test of the Responses API raced its own replies

## How it showed
`the_python_sdks_helpers_read_responses_across_an_anchors_and_a_gateways_death` failed on a very busy machine.

## Cause
The test was wrong in two ways. It needs every reply to be still in progress at both deaths, but the anchors sleep through their passes,
so a reply takes about as long on any machine, and Python does not. It also read each response just after an anchor's death, with no retry.
A gateway answers 503 if an election takes over 4 s or two of its links break, and a crowded machine can cause either.

## Fix
If a reply is complete before both deaths, the run shows nothing, and the test starts again with replies twice as long, at most twice. It passes only on a run in which both deaths
came in the middle of every reply. Any other status, error or text fails it at once. The reads just after a death are repeated if they get 503.

## Test
The same test.

## Cost
It no longer checks in passing that those reads get no 503. The simulation checks that the loss of one anchor causes no 503, whatever the machine's speed.

## Independent check
None yet.
