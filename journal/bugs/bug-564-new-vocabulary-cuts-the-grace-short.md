# Bug 564: a change to another vocabulary erased a reply within its client's grace

## How it showed
An independent tester of the fix of [bug 527](bug-527-new-vocabulary-erases-an-undelivered-reply.md) found three ways to lose the end of a reply that was running when `draftmesh model` was ordered.
Each broke D12 in [the list](verdicts.md).

- A client lost its connection near the end, and got 410 when it resumed 10 s later.
- A background response that was polled every 20 s got 404, since its text had been readable for only 4 s.
- A slow client's gateway was killed 3 s after the reply had finished, and a resume 6 s later got 410.

## Cause
The change waited for gateways and not for clients. A reply counted as delivered once its gateway had been heard for 2 s, even if no one was reading it.

## Fix
The leader completes a change to another vocabulary only when `--grace` has passed since the [last delivery](bug-563-new-vocabulary-erases-a-backlog.md#fix) of a finished reply. An outage does not use that time up.
It does not wait if no reply is stored. Waiting only for replies that no one followed at their end would have been cheaper, but a gateway may not know that its client's connection has broken.

A background response that is not read within that time is still erased, as the guide says. So is the reply of a client that is still reading by then, which is [bug 565](bug-565-slow-client-outlasts-a-change.md).

## Test
`a_client_has_its_grace_to_resume_although_its_gateway_is_heard` and `an_outage_does_not_use_up_the_grace_before_a_change` fail without the fix.
`a_change_does_not_wait_for_a_reply_that_has_had_its_grace_or_has_been_deleted` guards against waiting without need. With real processes, the tester's three cases now get their replies.

Two older tests required a reply to be erased a few seconds after its delivery, which is this bug. `a_change_waits_until_a_silent_gateway_has_fetched_its_finished_reply` now also requires it to be kept for the grace.
In `finished_streams_outlive_a_change_only_if_their_tokens_keep_their_meaning`, the grace now passes before the change is ordered. Both expect the same outcomes as before.

## Cost
With the default `--grace`, a change to another vocabulary begins 32 s after the last reply has finished, where it took 4 s. New requests get 429 meanwhile, since each would start the wait again.
It costs nothing more if the last reply is older than that, or if the two models have one vocabulary. The ledger's state holds one more time.

## Independent check
With real processes, the first cases held. So did the wait when the leader or all anchors were killed, stopped or paused, and all 108 replies came whole in six runs of random faults. The check found bugs 580 to 582.
The tester judged that both changed tests had required this bug, and accepted the changes.
