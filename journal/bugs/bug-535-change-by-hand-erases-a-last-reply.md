# Bug 535 (open): a change of vocabulary by hand can erase a reply whose gateway has just failed

It is what the fix of [bug 527](bug-527-new-vocabulary-erases-an-undelivered-reply.md) leaves. The author of that fix found it by reading, and it is shown in the ledger alone.
`draftmesh model` waits in this case. It could lose the end of a reply in other ways (bugs [563](bug-563-new-vocabulary-erases-a-backlog.md) and [564](bug-564-new-vocabulary-cuts-the-grace-short.md)), and still can in one ([bug 565](bug-565-slow-client-outlasts-a-change.md)).

## How it shows
An operator stops every anchor, and starts them with a model of another vocabulary. A reply had finished, but its gateway had not passed on its end. That gateway crashed just after the reply had finished, or failed
within about 2 s before the anchors stopped. The reply is erased, and its client gets `stream_erased` or 410.
A change by hand also does not wait for a gateway that is heard but has a backlog, or for a client that has lost its connection and has yet to resume.

## Cause
The ledger does not learn that a gateway has delivered a reply. It infers that from hearing the gateway afterwards. So it sees the same as when an operator stops everything as soon as the last reply has come.

## What was considered
Refusing every such restart would refuse the documented procedure, which `an_operator_may_stop_everything_as_soon_as_the_last_reply_has_come` requires to work.
Gateways could acknowledge each reply that they have delivered. That would tell the two apart, unless the acknowledgement were lost as the anchors stop. It adds a message and a record for every reply, and has not been tried.

## Test
`a_restart_with_another_vocabulary_spares_a_reply_whose_gateway_crashed_just_as_it_finished` is expected to fail.
