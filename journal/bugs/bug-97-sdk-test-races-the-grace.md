# Bug 97: a test of the resuming transports failed on a busy machine

## How it showed

`the_python_sdk_with_our_transport_gets_every_feature_exactly_across_two_deaths` got `stream_cancelled`, once among the
other tests and then in two runs of two on two crowded cores.

## Cause

The test was wrong. Its cluster had a grace of 2 s, which only the tests of background responses need. Python notices a
broken connection only once it has parsed what came before, and in those two runs it was still resuming 4.7 and 11.5 s
after the gateway's death. The cluster rightly abandoned a stream that no one had read for 2 s.

## Fix

The tests of the transports have a grace of five minutes. Their requests, faults and checks are the same, and the tests
of background responses keep 2 s.

## Test

The same test.

## Independent check
The requests, the deaths and the comparison of every reply are unchanged, and 2 s was a limit on Python's speed that nothing promises. But the short grace had checked two things in passing.
One, that a stream which is followed again is not abandoned, is still checked with a grace of 2 s by `streams_outlive_the_crash_of_any_anchor_and_it_takes_its_share_when_it_returns`.
The other, that a transport resumes soon after a break, was no longer checked by any test, so the change was less strict. Now
`the_transports_end_only_at_a_last_event_and_give_up_only_after_failing_throughout` fails if the blocking Python transport or the JavaScript one asks for a pause of over 0.5 s, whatever the machine's speed.
Both scripts failed with a pause of 3 s. The asynchronous Python transport uses the same constant, and has no such check of its own.
