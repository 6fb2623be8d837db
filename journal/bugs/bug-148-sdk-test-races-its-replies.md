# Bug 148: a test of the Responses API raced its own replies

## How it showed
`the_python_sdks_helpers_read_responses_across_an_anchors_and_a_gateways_death` failed on a very busy machine.

## Cause
The test was wrong. It needs every reply to be still in progress at both deaths, but the anchors sleep through their passes,
so a reply takes about as long on any machine, and Python does not.

## Fix
If a reply is complete before both deaths, or within 50 events of one, the test starts again with replies twice as long, at most twice. It passes only on a run in which both deaths
came in the middle of every reply. Every run goes on to its end, and any wrong status, error or text fails the test at once.

## Test
The same test.

## Cost
On a slow machine it can take several times as long.

## Independent check
It agreed that the old test raced its replies, but found the first replacement less strict in two ways. That one dropped a run as soon as a reply was complete, without comparing its
texts, so a reply that a failover had cut short would only have caused another run. It also repeated reads that got 503 just after a death, although the loss of one node
is promised to cause none. Both checks are back. It also still failed if a reply ended within 50 events of a death, which is the same race.
