# Bug 527: a change to another vocabulary erased a reply that its gateway had yet to fetch

## How it showed
An independent tester of the operator's tools found it. While `draftmesh model` waited for a reply of 300 tokens, the tester paused that reply's gateway, or cut it off, for 5 to 8 s near the end.
The client had never left, but got `stream_erased` after 273 to 290 tokens. If the gateway crashed instead, a resume 6 s later got 410. A restart with another `--model` file lost a paused gateway's reply too.
That broke D12 in [the list](verdicts.md).

## Cause
The fix of [bug 151](bug-151-change-of-model-cuts-a-paused-gateways-reply.md) made a change wait for running and abandoned streams. But a stream runs on for `--grace` after its gateway falls silent, and usually
finishes in that time. The ledger then forgot which gateways held it, and gave them a fixed 2 s to fetch it before it erased every reply.

## Fix
The ledger records, for each gateway, when the last reply that it held was finished (`state/deliveries.rs`). It drops that record once the gateway has been heard for 2 s since, once its exit is a grace period old, or
once the reply has expired. `draftmesh model` waits for these records if the vocabulary differs. When a gateway has been silent for 5 s, the old model takes requests meanwhile, as it does for an abandoned stream.

A restart with another vocabulary is refused only for a gateway that was already missing: one that had been unheard for a second when the anchors stopped, or had exited before its reply finished.
An operator may stop everything as soon as the last reply has come, and the ledger then has had no time to hear that it was fetched. So a change by hand still loses the end of a reply if
its gateway fails in the last two seconds or so before the anchors are stopped, or crashes in the moment between that reply's end and its delivery. That is [bug 535](bug-535-change-by-hand-erases-a-last-reply.md).

## Test
The scenarios in `ledger/src/tests/deliveries.rs` cover both kinds of change, for a silent gateway and for a crashed one. Six fail without the fix, such as
`a_change_waits_until_a_silent_gateway_has_fetched_its_finished_reply`. The other two guard against waiting without need.

`finished_streams_outlive_a_change_only_if_their_tokens_keep_their_meaning` had a gateway that was never heard, so it relied on the bug. Its gateway is now heard before the change, and it expects what it did before.
An independent tester judged the changed test as strict as the old one, and confirmed that the old one relied on the bug.

With real processes, the client gets every token after a pause, a cut or a crash, and the change follows. A restart by hand is refused, and succeeds once the old model has delivered the reply.
For that tester too, the original case and changes by hand held, as did 7 runs of random faults with 126 replies. The tester also found bugs [563](bug-563-new-vocabulary-erases-a-backlog.md) and [564](bug-564-new-vocabulary-cuts-the-grace-short.md).

## Cost
A change to another vocabulary begins 4 s after the last reply has finished, where it took 2 s. The fix of [bug 564](bug-564-new-vocabulary-cuts-the-grace-short.md#cost) has since made that longer. It also waits for a gateway that fell silent or exited before it had been heard for 2 s after a reply's end.
That takes `--grace` from an exit that is seen, and otherwise up to `--retention`. The ledger's state has one more field, with a small entry for each gateway.
