# Bug 56: one anchor that crashed again and again starved a stream while two healthy ones were idle

## How it showed
An independent check sent nine long prompts to slow anchors, and killed one anchor every three seconds. Eight replies came. The
ninth got no token until that anchor was left switched off.

## Cause
Whenever the anchor returned, the leader moved the same waiting stream to it, to even out the prefill. After four crashes the
stream was held back until no anchor in the cluster had crashed for a while, which never happened.

## Fix
A stream avoids an anchor that it has lost twice since its last token, and is not moved for balance to one that it has lost three
times in all. A stream that is held back while other anchors keep crashing goes to an anchor that has stayed up for 10 s. A
crash there is no evidence against the stream, and doubles the 10 s.

## Test
`a_stream_is_not_sent_back_again_and_again_to_an_anchor_that_keeps_crashing` and
`an_anchor_that_keeps_crashing_does_not_hold_a_suspect_back_from_a_sound_one`, in the ledger.

## Cost
While one anchor keeps crashing by itself, a stream that really crashes its owners cannot be shown to be the cause. It is run at
growing intervals, of up to 320 s, until the cluster is calm enough for a trial.

## Independent check
The case was run again. In 66 scripted histories in which one anchor crashed or paused at random, no stream was ever held back.
