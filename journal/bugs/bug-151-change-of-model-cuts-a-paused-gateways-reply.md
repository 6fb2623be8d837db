# Bug 151: a change of model cut the replies of a paused gateway

## How it showed
An independent check paused a gateway in the middle of a reply, ran `draftmesh model`, and let the gateway go on after `--grace`. Its client had never left, but got an error after 6 of its 400 tokens.
A restart with another `--model` file did the same. That broke D12 in [the list](verdicts.md).

## Cause
Both kinds of change waited only for running streams. An abandoned stream is not running, but may yet be revived, and only by the model that began it.

## Fix
Both now also wait for every abandoned stream whose gateways have neither released it nor exited. That can take a whole `--retention`. So once such a stream has waited
for 5 s, the old model takes new requests again, until the gateway has answered or the stream has expired.

## Test
- `a_change_of_model_waits_for_the_reply_of_a_paused_gateway_and_the_old_model_serves_meanwhile`
- `a_restart_with_another_file_cuts_no_reply_of_a_paused_gateway`
- `a_change_of_model_goes_ahead_once_an_abandoned_stream_is_released_or_has_expired`, which guards against waiting for ever

`a_stream_is_not_revived_for_another_model` relied on the bug to reach the new model. An operator now forces the change, and it expects what it did before.

With real processes, the client now gets all 400 tokens, and the change follows.

## Cost
If a gateway's machine falls silent while it has a reply, a change of model waits until that gateway is started again, or for up to `--retention`. If that machine has rebooted, starting the gateway
does not help ([bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md)).

## Independent check
An independent check followed what becomes of a reply whose client has hung up, and of one whose gateway was killed or stopped. Neither holds a change up beyond `--grace`, as long as some node
on that gateway's machine can see its exit. But anchors did not look while no gateway was linked ([bug 187](bug-187-advice-for-unfinished-replies-fails.md)), and a forced change left abandoned streams
unfinished ([bug 188](bug-188-abandoned-reply-outlives-its-model.md)). Both are fixed. The changed test was rightly changed, since it had relied on the loss, and the first two tests fail without the fix.
