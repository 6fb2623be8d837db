# Bug 785: six changes to tests were "looser, and accepted"

**Found by** a reading of [the tests after the redesign](../tests-after-the-redesign.md#looser-and-accepted).
An independent check has judged each entry of that list against today's promises and bugs. It neither derived the list again nor ran the former tests.

| change | verdict |
|---|---|
| An anchor may restart within its process after a crash in a founding. | It hides no fault that a client or an operator sees. |
| A restored pilot that has run alone needs `anchors choose`. | It hides a step for the operator that was once needless. Nothing is lost. `a_restored_first_anchor_that_has_run_alone_for_no_client_rejoins_by_itself` shows that, and is expected to fail. |
| What only the side that is given up has revoked works again. | It hid [bug 703](bug-703-choice-revives-revocations.md), which is now fixed. |
| Erased text may stay on a running anchor's disk in an outage, and the random faults excuse what a later order gave up. | It hides text that outlasts the 15 minutes, which only the promise's stopped clock allows. `erased_text_leaves_the_disk_of_an_anchor_that_awaits_the_operator` shows that, and is expected to fail. An order gives its side up on purpose, so that excuse is right. |
| A 429 is excused for 10 s after a lost gateway, and not for 1 s. | Looser for absent gateways, and stricter elsewhere. It would hide room that is wrongly held for up to 10 s. The former limit cannot hold, since an unread stream now runs to its end. |
| A third of the independent check's background responses became sealed ones. | The same rules hold over a third fewer cases, and sealed responses are checked too. It hides nothing known. |

A lost gateway now excuses a 429 only if it left a request unfinished, and for 10 s from then, however long it stays away. A stalled one must also have left such a request.
`a_lost_gateway_excuses_a_429_only_while_a_stream_that_it_left_may_still_run` failed before that change.

**Still open.** The restored pilot and the erased text keep their tests that are expected to fail. Cures for both were worked out, and none was built.

- **The erased text** is on a disk that may hold the only copy of confirmed commands. [Bug 166](bug-166-stopped-anchor-keeps-text.md) says why that disk can be neither dropped nor rewritten without a quorum.
- **The restored pilot** could give way by itself if the others' history had all the writes that it has counted. But its record of that count reaches the disk only with the next entry, so after a crash it can lack a confirmed write.
  [Bug 137](bug-137-restored-pilot-gives-up-its-commits.md) would then return, and lose data to spare an operator one command. A sound rule would first replay the whole log, and the other anchors would have to reach the same verdict from a report. That may be possible.
