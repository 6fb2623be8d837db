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
It was read against late reports that come just before and just after a second of silence, and nothing was found. No new case was run.
