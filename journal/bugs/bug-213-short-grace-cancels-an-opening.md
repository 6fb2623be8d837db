# Bug 213: with a short `--grace`, a client lost its reply if its gateway was cut off before the first answer

The fix for [bug 189](bug-189-short-stall-refuses-requests.md) exposed it. It needs a `--grace` of under 4 s, where the default is 30 s.

## How it showed
An independent check of that fix cut a gateway off for 2 s, just after it had sent a request. The anchors had started the stream, and abandoned it when its grace ended.
The gateway sent the request again when its links came back, and its client got `stream_cancelled`, although it had never left. Such a request used to get 503.

## Cause
A request that finds its stream abandoned was taken for a repeat that had come too late, unless the gateway itself had been paused while it waited.

## Fix
An anchor's status gives its grace. The stream is also revived if the request has waited for that long, and a link has broken meanwhile.

## Test
`a_request_whose_gateway_is_cut_off_before_the_answer_outlasts_a_short_grace`. `a_late_repeat_revives_nothing_although_its_answer_is_slow_or_an_anchor_dies` guards the old rule.

## Cost
The link's status has one more field. With such a short grace, a repeat that does come too late may get its whole reply in place of `stream_cancelled`, if it waits for a whole grace while a link breaks.
That was already so if its gateway was paused. The gateway cannot tell such a request from one whose stream was abandoned while it waited.

## Independent check
With real processes and a grace of 1 s, late resumes still got `stream_cancelled` once their stream's gateway had released it, although the anchors or the gateway were paused for 2 s.
While a silent gateway still held the stream, such a resume restarted it, as the cost above admits. That contradicts [the API's description](../../docs/api.md), so it is listed as [bug 223](bug-223-late-resume-restarts-a-stream.md).
The client gets more than it was promised, which is better than the lost reply that this fix cured. The first case was only read, and the fix was not switched off.
