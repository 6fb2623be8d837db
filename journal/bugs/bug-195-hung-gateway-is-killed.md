# Bug 195: a client that waited on a hung gateway loses its reply when that gateway is killed

No token was wrong, but an accepted request failed.

## How it shows
[An independent check](../check-after-the-fixes.md#a-third-check) paused a gateway for 46 s, killed it and started it again. Two clients had been waiting there for unstreamed replies, each with an
`Idempotency-Key`. They repeated their requests 0.1 s after their connections broke, and got 410 `stream_cancelled`. They had been away for far less than `--grace`, so that broke R7, B8 and O1 in
[the list](verdicts.md).

## Cause
The grace was counted from when a gateway last followed the stream, and not from when the client left. After that, only a connection that was still open could have the stream
[revived](bug-08-paused-gateway-loses-replies.md), and the gateway's death closed it. Once a node had [seen the exit](bug-149-live-gateway-taken-for-dead.md), the stream was cancelled for good.

## Fix
The ledger now records when each gateway was last heard, and when it was seen to exit (`state/exits.rs`). If the gateway had been silent for over a second, its exit begins a grace period.
In that time a repeat, a resume or a read of a response's events revives any stream that the gateway still held. Until it is over, such a response reads as `in_progress`, so one that has been read as `cancelled` never changes.

Nothing else is reopened. A repeat still gets `stream_cancelled` while the gateway is only silent, once it has released the stream, or after that grace. The exit of a gateway that was heard to the end
restarts the grace only of the streams that were followed in its last second.

A client notices the death before any node does. So a request that finds its stream abandoned waits for up to a second for the report of an exit, which may come from the successor of a lone gateway.

No design can also refuse a client that left while the gateway hung, which is [bug 227](bug-227-client-that-left-a-hung-gateway.md). A death that no node sees in time is [bug 228](bug-228-hung-gateway-dies-unseen.md).

## Test
- With whole anchors, `a_client_that_waited_on_a_hung_gateway_can_resume_when_that_is_killed`, which was expected to fail, and the two tests after it.
- In the ledger, `tests/exits.rs`.

With real processes and a grace of 4 s, chats, three choices and responses came whole after their gateway had hung for 2.5 or 8 s and been killed, through another gateway and through its successor.
Repeats 7 s after the kill were cancelled. The scripts of bugs 8 to 12 still hold.

The scenario that had shown the bug was run again with seed 97003, and no repeat was refused. Four unstreamed replies of about 6,000 to 7,000 tokens took over 90 s, as such replies did before.
The check also reported four responses that had not finished, which is new. Their clients never resumed, and their gateway, which had no neighbour, was killed and started again 48 s later.
They were last read 17 s after that, within the grace that the report of the exit had begun. That was [bug 268](bug-268-plain-crash-begins-a-grace.md).

## Cost
A late repeat of a stream whose gateway is silent gets its error a second later. The streams of a gateway that hung and then died keep their prompts and storage, and hold up a change of model, for one more grace.
Heartbeats name the gateways that are linked, and every gateway's lock is looked at four times a second. The ledger has a new table and a new decision.

## Independent check
The tests fail if an exit begins no grace, and those with whole anchors also fail without the wait for its report. The check found bugs [268](bug-268-plain-crash-begins-a-grace.md), [269](bug-269-gateway-wakes-and-dies.md)
and [271](bug-271-late-reads-fill-a-link.md). The fix had made the test of a neighbour's report wait for a further grace, which hid the first. That test allows none again.

After those fixes, a lone gateway was failed in 37 trials with real processes and a grace of 1 or 4 s, five of them on slow disks. It was killed, or was paused, cut off or reset first, also around a leader's death and a loss of the quorum.
Every client that had waited on it could resume, and no response changed once it had been read as `cancelled`. Two plain crashes during a loss of the quorum began a grace, which is part of bug 227.
The scenario with seed 97003 left no response unfinished. Six unstreamed replies took over 90 s.

By reading, the table of gateways keeps only those that hold a stream or were heard in the last minute, and an exit does not change when a `store: false` response is erased.
