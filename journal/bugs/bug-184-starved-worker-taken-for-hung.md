# Bug 184: a worker that was waiting for a processor was taken to have hung

The fix of [bug 155](bug-155-hung-worker-stalls-its-reply.md) caused this.

## How it showed
An independent check ran a call that needs 40 ms at the lowest priority, on one core with 70 busy processes. The parent gave up on the worker after 10.2 s.
A reply's next worker would have met the same limit, and so on for as long as the load lasted. Before that fix, the reply would only have been slow.

## Cause
A worker sends a heartbeat for each 5 ms that it computes. One that gets less than that in 10 s is as silent as one that has been stopped.

## Fix
Each worker that a reply loses doubles the silence that its next one is allowed, up to 43 minutes. The reply's next mask sets it back to 10 s. A peer keeps to 10 s, since it can draft without masks.

Asking Linux whether the worker is ready to run would be exact. But the packaged services hide workers in `/proc`, since they cannot be dumped.

## Test
`a_reply_gets_its_mask_although_every_worker_waits_a_minute_for_a_processor` failed without the fix. `a_worker_may_be_silent_for_as_long_as_its_call_allows` covers the sandbox's part.

## Cost
If several of a reply's workers die or hang before one mask, a further one that hangs is noticed later. Each call makes one more system call.
A schema's trial and a chat template's call keep to 10 s, so on such a machine a new request may be refused for the moment.

## Independent check
A second check stopped the workers of a real anchor with `SIGSTOP`, in the middle of a reply with a large schema. When every new worker was held for 15 s, the reply went on after 25 s, and when each was held for 25 s, after 57 s.
It also went on after five workers had been killed and the sixth held for a minute, and after the template had been held too. Each time the text was that of an undisturbed run.
The start of a new template still has 10 s, but a template never runs at the lowest priority. A third check switched the fix off, and both tests failed.
