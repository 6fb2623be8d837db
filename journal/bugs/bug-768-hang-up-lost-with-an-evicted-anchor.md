# Bug 768: a third of the hang-ups were lost while one follower was cut off

An independent check of the core found it. Those replies ran on, and kept their room and their key's quota.

## Cause
A cancellation rides on any anchor's heartbeat. The ledger ignores the heartbeat of an evicted session, and the anchor took its cancellations for delivered. The gateway repeated one only if its link broke.

## Fix
An anchor keeps a cancellation until a heartbeat of a live session has carried it (`ledger/src/heartbeat.rs`). The gateway gives it to another anchor if its own stops serving, still only on a link that is older than the client, as bug 295 requires.
An acknowledged command for each hang-up would have cost a log entry each, where heartbeats carry them for nothing.

## Test
`a_cancellation_goes_to_another_anchor_if_its_own_stops_serving`. The anchor's part has no test of its own.
