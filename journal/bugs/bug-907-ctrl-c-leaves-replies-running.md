# Bug 907: Ctrl-C left the asynchronous transport's replies running

An independent check of the clients found it: 8 to 24 of 40 replies ran on.

## Cause
`asyncio.run` cancels its tasks a second time, and anyio's shield does not stop a cancellation that asyncio itself makes.

## Fix
A thread sends the cancellation, with the same code as the blocking transport. No cancellation of the task can stop it, and Python waits for it before it exits. It costs a thread for each reply that is being cancelled.
The first version waited for it in anyio's shared pool, and an independent check showed that 45 cancellations stalled other work for 9 s. Each now has a limiter of its own.

## Test
`a_task_that_is_cancelled_again_and_again_still_cancels_its_reply`.
