# Bug 785: six changes to tests were "looser, and accepted"

**Found by** a reading of [the tests after the redesign](../tests-after-the-redesign.md#looser-and-accepted).
An independent check has judged each entry of that list against today's promises and bugs. It neither derived the list again nor ran the former tests.

| change | verdict |
|---|---|
| An anchor may restart within its process after a crash in a founding. | It hides no fault that a client or an operator sees. |
| A restored pilot that has run alone needs `anchors choose`. | It hides a step for the operator that was once needless. Nothing is lost. It is now fixed, as described below. |
| What only the side that is given up has revoked works again. | It hid [bug 703](bug-703-choice-revives-revocations.md), which is now fixed. |
| Erased text may stay on a running anchor's disk in an outage, and the random faults excuse what a later order gave up. | It hides text that outlasts the 15 minutes, which only the promise's stopped clock allows. That has no cure, as described below. An order gives its side up on purpose, so that excuse is right. |
| A 429 is excused for 10 s after a lost gateway, and not for 1 s. | Looser for absent gateways, and stricter elsewhere. It would hide room that is wrongly held for up to 10 s. The former limit cannot hold, since an unread stream now runs to its end. |
| A third of the independent check's background responses became sealed ones. | The same rules hold over a third fewer cases, and sealed responses are checked too. It hides nothing known. |

A lost gateway now excuses a 429 only if it left a request unfinished, and for 10 s from then, however long it stays away. A stalled one must also have left such a request.
`a_lost_gateway_excuses_a_429_only_while_a_stream_that_it_left_may_still_run` failed before that change.

## The restored pilot
It was argued that the pilot must wait for an operator, since its count of writes reaches the disk only with the next entry, and can lack a confirmed write after a crash ([bug 137](bug-137-restored-pilot-gives-up-its-commits.md)).
But the write itself is in its log. The pilot now replays the whole log, and gives way if a replica that serves the grown ledger has every write of that history. It then acts as it would on `anchors choose`, so the others need no verdict of their own.

`a_restored_first_anchor_that_has_run_alone_for_no_client_rejoins_by_itself` now passes. Its cluster counts its writes, as a server's does, since a log with no count still waits. `one_that_crashed_before_it_could_count_its_only_write_keeps_it` guards the other side.

## The erased text
An anchor that waits in a split is not cut off: it hears the other side, and could learn what that has erased. So the evidence is there, but acting on it is not safe.
The other side may be a thief's, which is why `anchors choose` lets the operator decline its erasures. An anchor that had applied them already would have destroyed the last copy of those replies.
[Bug 166](bug-166-stopped-anchor-keeps-text.md) says why the disk can be neither dropped nor rewritten without a quorum.

`an_anchor_that_awaits_the_operator_keeps_what_the_others_erase_until_their_ledger_is_chosen` checks both choices, and [the promises](../../docs/promises.md#what-no-system-could-tell) list the fault.
