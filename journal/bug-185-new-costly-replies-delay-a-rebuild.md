# Bug 185: a key's new costly replies delay its replies that rebuild

This bug is open. It is what is left of [bug 156](bug-156-extended-replies-delay-others.md).

## How it showed
One key began 30 replies whose masks take about 2 s. Another reply of that key, which only rebuilds, took 104 s in place of 1.7 s, on a very busy machine.
Its text was right. The key's ordinary replies and other keys' replies were not delayed. But a costly schema should harm no request but its own.

## Cause
All of an account's replies that have overrun take turns on two threads. A costly one moves to the thread for extended calls only once it has used up its first 1.2 s of CPU time.
Until then, nothing tells it from one that only rebuilds. So 30 of them hold both threads for at least 18 s.

## What was considered
None of these was built.

- More threads would let one account take more processors from the others, which is worse.
- A shorter first turn would shorten the delay, but it would still grow with the number of replies. And replies that only rebuild would be taken for costly ones more often.
- Sharing the two threads by the time that each reply has used would need a call to be suspended, with its memory, while another runs. The sandbox cannot do that.

## Test
`a_reply_that_only_rebuilds_does_not_wait_while_new_costly_replies_use_their_first_time` is expected to fail.

## A long pause of the costly reply itself
With a real vocabulary, one reply [paused for 210 s](bug-141-cpu-time-decides-a-costly-reply.md#independent-check) before it ended with `schema_too_costly`. That breaks no promise.
Its tokens were exact, its stream goes on sending pings, and only its own schema delayed it. A limit by the clock would let the machine's load decide how a reply ends, which was bug 141.
[The API](../docs/api.md#structured-output) now says that such a pause can last minutes.
