# Bug 223 (open): a resume that comes too late can restart a stream

The fix of [bug 81](bug-81-pause-before-the-answer.md) caused this, and that of [bug 213](bug-213-short-grace-cancels-an-opening.md) added a second way to it.

## How it shows
[The API's description](../docs/api.md) says that only a client that stayed connected restarts a stopped stream, and that a resume ends with `stream_cancelled`.
An independent check paused a stream's gateway until the grace had ended, so that the stream was stopped but not released. It then resumed the stream on a second gateway, and got the whole reply in two cases, with real processes:

- The second gateway was paused for 2 s while it waited for the answer. This happens with any `--grace`.
- The anchors were paused for 2 s, which broke its links. This needs a `--grace` of under 4 s.

Only the stream's own key can do this, and it gets the tokens that it had asked for. A stream that every gateway has released stays cancelled.

## Cause
The gateway cannot tell whether the stream was abandoned before its request arrived, or while that request waited. It assumes the second, since the other mistake loses a reply.

## What a fix needs
None has been tried. The ledger knows which gateways hold a stream, and its answer could say whether the one that asks is among them.

## Test
`a_late_repeat_revives_nothing_although_its_gateway_is_cut_off_for_a_whole_grace` shows the second case, and is expected to fail.
