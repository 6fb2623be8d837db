# Bug 185: a key's new costly replies delay its replies that rebuild

This bug is fixed by [running long calls in slices](#the-fix-slices), which replaced the earlier fixes below. It was what was left of [bug 156](bug-156-extended-replies-delay-others.md).

## How it showed
One key began 30 replies whose masks take about 2 s. Another reply of that key, which only rebuilds, took 104 s in place of 1.7 s, on a very busy machine.
Its text was right. The key's ordinary replies and other keys' replies were not delayed. But a costly schema should harm no request but its own.

## Cause
All of an account's replies that had overrun took turns on two threads. A costly one moves to the thread for extended calls only once it has used up its first 1.2 s of CPU time.
Until then, nothing tells it from one that only rebuilds. So 30 of them hold both threads for at least 18 s.

## Fix for one costly schema
Replies that have overrun now take turns by grammar, and one grammar may hold only one of the two threads while another wants one. Extended calls have a fifth thread, at the lowest priority, and no longer hold one of the two.
So one costly schema gives up a thread to the account's others after one call, however many replies it has. Only the order of calls has changed, and it has no part in how a reply ends.

On a real anchor, one key began 30 replies with masks of about 2 s, and then a reply that rebuilds, which takes 6 to 10 s alone. Its text was the same in every run.
The machine had three to five runnable threads for each core, so the figures are rough.

| the 30 replies have | before, s | longest pause before, s | after, s | longest pause after, s |
|---|---|---|---|---|
| one schema | 146 to 198 | 61 | 7 to 12 | 3.5 |
| three schemas | 120 | 10 | 116 | 8 |
| 30 schemas | 89 | 18 | 103 | 15 |

The scripts of bugs 15, 16 and 19 were run again, and held.

The cost is that an account's replies with one schema rebuild one at a time while those with another do too. An account can make five calls at once, and not four.

## Fix for the wait for one call
Since [bug 247](bug-247-one-schema-rebuilds-on-one-thread.md), a grammar has both threads while no other wants one, so a second grammar waited for a call to end. That was a pause of 6.6 s on a busy machine.
The second grammar now borrows one of the two threads that are kept for ordinary replies. The first gets no further call until it has none running, so the loan lasts for one of its calls at most.

The cost is that the account's ordinary replies have one thread meanwhile. An account makes no more calls at once than before, and no limit has changed.
An independent check only read it, and ran nothing. It found no order in which a second thread is borrowed, or in which the loan outlasts the first grammar's calls.

A second check ran the queue's tests, and then release builds from before and after the fix side by side, with about four runnable threads for each core. One key had 30 replies with one costly schema,
four clients with an ordinary schema, and one reply that rebuilds. In three runs, that reply's longest pause was 0.6 to 2.7 s before, and 0.3 to 1.3 s after. The ordinary replies' was 0.08 to 0.20 s before, and 0.14 to 0.32 s after.
The text of both kinds was the same in every run. Eight replies that rebuild, three of them under another `cache_salt`, also had the same tokens on both builds when an anchor that ran some of them was killed.

## What is left
Two or more costly schemas still fill both threads. So does one that several patrons or salts use ([bug 248](bug-248-turns-tell-anothers-schema.md)). And a reply still waits for the costly replies that have its own schema.
In both cases, nothing tells the cheap reply from the others until each has had its first 1.2 s.

Two further orders were built and taken out. Each let a reply go first once it had shown that it only rebuilds: by getting a mask within its first 1.2 s, or else within 0.11 s.
Beside one schema, the reply still took 31 to 89 s with the first, and 82 s with the second. Costly calls were seen on both threads, so the costly replies had passed as well: their first masks are cheap.
Beside 30 schemas that began after its first rebuild, it took 108 and 129 s, against 148 s with no change.

These were not built.

- More threads would let one account take more processors from the others, which is worse.
- A shorter first turn would shorten the delay, but it would still grow with the number of schemas. And replies that only rebuild would be taken for costly ones more often.
- Sharing the two threads by the time that each reply has used would need a call to be suspended, with its memory, while another runs. The sandbox cannot do that.

## The fix: slices
That last claim was wrong. A worker already sends a heartbeat after each 5 ms of CPU time, and to be suspended it only has to wait for an answer.
Every call of a reply that has overrun now begins at once. Three of an account's calls compute at a time, and the reply that has had the fewest slices since its last mask gets the next.
Turns by grammar, borrowed threads and the thread for extended calls are gone.

With the real sandbox on a busy machine, a reply that rebuilds took about 1 s alone. This is one run each, beside 30 costly replies of its account with a grammar each.

| | whole reply, s | longest pause, s |
|---|---|---|
| turns by grammar | 46.8 | 40.5 |
| slices | 5.3 | 1.8 |

The pause that is left is probably the wait for those replies' first calls, which count as ordinary until they have overrun after about 0.1 s each.
The cost is a thread for each waiting call, and that suspended workers keep their memory, within the same budget. An account can compute on seven processors, and not five.

## Test
- `a_reply_that_rebuilds_does_not_wait_for_its_accounts_costlier_replies` uses the real sandbox, and fails without the fix.
- `every_costly_call_begins_at_once_and_takes_no_ordinary_ones_turn`
- `a_cheap_call_ends_before_thirty_costly_ones_and_only_a_few_compute_at_once`

## Independent check
At first a grammar never got both threads, which slowed honest replies that share one schema ([bug 247](bug-247-one-schema-rebuilds-on-one-thread.md)). The table above is from before that was mended.
The turns could also tell one patron of another's schema, which is bug 248. The scripts of bugs 15, 16, 19, 46, 47, 49, 52 and 69 held.

The test that is expected to fail had been given 30 grammars. That is a real case, but not the first one, in which all 31 replies had the same grammar and which still fails.
So the first is back as a test of its own, and a third has 30 replies of one other grammar.

## A long pause of the costly reply itself
With a real vocabulary, one reply [paused for 210 s](bug-141-cpu-time-decides-a-costly-reply.md#independent-check) before it ended with `schema_too_costly`. That breaks no promise.
Its tokens were exact, its stream goes on sending pings, and only its own schema delayed it. A limit by the clock would let the machine's load decide how a reply ends, which was bug 141.
[The API](../../docs/api.md#structured-output) now says that such a pause can last minutes.
