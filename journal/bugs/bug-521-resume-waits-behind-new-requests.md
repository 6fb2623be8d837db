# Bug 521: a Python transport's resume waited for a connection behind new requests

## How it showed
An independent tester of the clients found it. One client asked for 200 streams of 2,500 tokens through nginx, and one of two gateways was killed.
Only 100 streams ran at once. The 50 that the dead gateway had served were silent for 57 s, and then ended with `stream_cancelled`.

## Cause
The SDK does not apply its limit of 1,000 connections to a transport that it is given, so the transports had httpx's 100. A broken stream gave
its connection to a request that was waiting, and its resume joined the back of the queue. It could wait there for 600 s, far beyond the grace.

## Fix
First attempts have the SDK's limits, or those that the application gives. Every later attempt uses a second pool, which has no limit.
A request that times out in the first pool fails as it would without the transport. JavaScript's `fetch` has no such limit.

## Test
Three cases of `the_transports_end_only_at_a_last_event_and_give_up_only_after_failing_throughout`,
such as "a resume does not wait behind new requests", failed before the fix. That test now runs both Python transports.
In the tester's case, all 200 streams now run at once and come whole, and the longest gap was 0.6 s.

## Cost
After a failure, an application may have more connections than its `limits` allow, by one for each request that is being repeated.

## Independent check
An independent tester ran the first case again, and all 200 streams came whole. So did 1,256 requests from 60 threads on a pool of 20, under 27 kills and cuts.
