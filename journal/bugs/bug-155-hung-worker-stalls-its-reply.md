# Bug 155: a sandbox worker that hung stalled its reply for ever

## How it showed
An independent check of [bug 141](bug-141-cpu-time-decides-a-costly-reply.md) stopped a worker with `SIGSTOP`. Its call never returned, and so held one of its account's four threads.
When the template that forks workers was stopped, every call that needed a new worker waited in the same way.

## Cause
A worker enforces its own limits, by its own CPU time, and the parent waited with no timeout. A process that does not run reaches no limit.

## Fix
A worker sends a heartbeat for each 5 ms that it computes, and the parent gives up on one that has been silent for 10 s. That counts as a fault of the machine, so the reply gets
another worker and is not ended. If the worker had not spoken at all in that call, the template and its idle workers are replaced too.

This is for Unix. On Windows, where only peers run, a call to a suspended worker still waits.

## Test
`a_worker_that_has_hung_is_given_up_and_is_not_blamed_on_the_request`, `a_template_that_has_hung_is_replaced` and `idle_workers_that_have_all_hung_hold_up_only_one_call`
failed without the timeout. `a_long_call_is_not_taken_for_a_hang` guards the other side.

## Cost
A worker that gets under 5 ms of a processor in 10 s is replaced, and its work is done again. A stopped worker keeps its memory, outside the pool's budget, until it runs again or is killed.

## Independent check
The three tests failed with the timeout switched off. A call survived a pause of 14 s of the parent alone, and one of the parent with all its workers. The sandbox passes clippy for Windows, but was not run there.
A healthy worker on a very busy core was given up, and its successors would have been too. That is [bug 184](bug-184-starved-worker-taken-for-hung.md).
