# Bug 269: a client lost its reply if its hung gateway woke for a moment and then died

It was left from [bug 195](bug-195-hung-gateway-is-killed.md). An independent check found it by reading, and showed it in the ledger.

## How it showed
A gateway hangs for longer than `--grace`, links to an anchor again, and dies before it has had its streams revived. A machine that is short of memory can do that.
Its clients had never left, and their repeats got `stream_cancelled`.

## Cause
One report of a link made the gateway count as heard to the end, so its exit released its abandoned streams at once. A late report from an anchor that had itself been paused did the same.

## Fix
A gateway that is heard again after a silence counts as silent for another 2 s, so an exit in that time begins a grace.

## Test
`a_client_keeps_its_reply_if_its_gateway_wakes_and_dies_before_it_has_asked_for_that`, in the ledger.

## Cost
Such an exit also gives a grace to the clients that had left, as in [bug 227](bug-227-client-that-left-a-hung-gateway.md).

## Independent check
The test fails with the fix switched off. A real gateway was stopped for longer than the grace, woken, and killed after 14 different times from 0 to 2.6 s. Each client's repeat got the oracle's whole reply.
In the ledger, a gateway woke up to three times, for up to 2 s each, with every kind of end to its links and an exit that was seen up to 10 s late. None of the 4,800 cases lost its reply.
