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
