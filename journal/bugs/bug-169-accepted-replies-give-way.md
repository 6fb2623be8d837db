# Bug 169: an accepted stream was ended when no anchor was large enough for it

## How it showed
In a test of the ledger, the anchors restarted with smaller KV caches. A stream that now fitted none of them ended with `stream_cancelled` after 30 s.
[A15 and B8](verdicts.md) promise that an accepted stream finishes. At efa2275 one document described that end, and another said that the stream waits.

## Cause
Placement gave the stream up, because its reservation would otherwise have kept every new stream out.

## Fix
The stream waits until an anchor is large enough, or until its client leaves or cancels it. After 30 s its reservation no longer counts against admission.

## Test
- `an_accepted_stream_outlasts_a_spell_in_which_every_cache_is_too_small_for_it`
- `a_stream_that_fits_nowhere_waits_only_until_its_client_leaves_or_cancels_it`

They replace a test which required the stream to be ended.

## Cost
If the caches stay small, a client waits with no token until it gives up, which is [bug 193](bug-193-stranded-stream-waits-without-limit.md). A background response waits until it is cancelled, and a change of model waits for it.
Once the stream runs again, the cluster may hold more than it could after losing an anchor, until other streams end. The link has one kind of end fewer.

## Early erasure is promised
This entry also used to cover a key that is over its share of `--storage-mib`, and loses its own oldest finished streams early. That is part of promise
[R8](verdicts.md) as it stood at efa2275, and the API's documentation, SECURITY.md and placement.md all stated it there. The case that shows
[bug 13](bug-13-late-decision-drops-a-fresh-reply.md) requires it too, since it first asserts that making room drops the oldest reply. So it stays, and the test that
expected otherwise has been removed. No reply goes within `--grace` of its end, and no key's goes for another's (L8). The summary in
[promises.md](../../docs/promises.md#overload-and-stored-text) had left this condition out, and now points to it.

## Independent check
The end after 30 s was described in placement.md, but was no promise: promises.md and the runbooks both contradicted it. So the test that required it was wrong, and the
new ones also check that other streams are admitted. The removed test of early erasure asked for the opposite of R8's stated condition, and
`a_key_that_floods_the_store_loses_only_its_own_oldest_streams` still checks that condition. The fix had wedged drains and changes of model, which was [bug 182](bug-182-stranded-stream-wedges-the-cluster.md).
