# Bug 223: a resume that comes too late could restart a stream

The fix of [bug 81](bug-81-pause-before-the-answer.md) caused this, and that of [bug 213](bug-213-short-grace-cancels-an-opening.md) added a second way to it.

## How it showed
[The API's description](../../docs/api.md) says that only a client that stayed connected restarts a stopped stream, and that a resume ends with `stream_cancelled`.
An independent check paused a stream's gateway until the grace had ended, so that the stream was stopped but not released. It then resumed the stream on a second gateway, and got the whole reply in two cases, with real processes:

- The second gateway was paused for 2 s while it waited for the answer. This happens with any `--grace`.
- The anchors were paused for 2 s, which broke its links. This needs a `--grace` of under 4 s.

Only the stream's own key can do this, and it gets the tokens that it had asked for. A stream that every gateway has released stays cancelled.

## Cause
The gateway could not tell whether the stream was abandoned before its request arrived, or while that request waited. It assumed the second, since the other mistake loses a reply.

## Fix
The answer to a request now says whether its gateway holds the stream, which it does only if the ledger heard from it before the stream was abandoned. A gateway that was paused or cut off
while it waited revives the stream only then. A late resume at the silent gateway itself can still pass for an early one, which is [bug 230](bug-230-late-resume-at-the-same-gateway.md).

## Test
`a_late_repeat_revives_nothing_although_its_gateway_is_cut_off_for_a_whole_grace`, which was expected to fail, and `a_resume_is_told_whether_its_gateway_had_asked_before_the_stream_was_abandoned` in the ledger.
The scripted anchors in the tests of bugs 81 and 213 now say that the gateway holds the stream, as real ones do.

## Cost
The link's description of a stream has one more field. A resume counts from when the ledger hears it, so one that reaches a second gateway in time, but is held up there until the grace has ended, gets `stream_cancelled`.
That was already so unless the first gateway was silent.

## Independent check
The gateway's test fails if it ignores the new field. The scripted anchors are right to set it in the tests of bugs 81 and 213, since the ledger makes a request's gateway a holder when it admits or resumes that request.
The changed assertion in `a_gateway_that_finds_a_stream_awaiting_revival_holds_it` still asks that both gateways hold the stream. The two cases above were not run again with real processes.
