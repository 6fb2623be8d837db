# Bug 120: drafts in the pass that ended a prefill were outside every stream's slack

## How it showed
The test of [bug 71](bug-71-short-replies.md) passed with that fix switched off. The drafts had gone into the pass that ended the prefill, which the test did not time.
Once their cost was counted, drafts that turned ten times dearer made a reply of 4 tokens take up to 1.76 times as long, and one of 48 up to 1.27, even with the fix.

## Cause
Only a stream that is decoding has slack, and its first pass is not charged to it. So on an idle anchor only the waste cap limited the drafts that came with the first token.

## Fix
A peer's draft is not verified until the stream has had its first token on this anchor.

## Test
`a_very_short_reply_borrows_no_slack_beyond_its_max_tokens` now counts what drafts add to a pass with a prompt. Its prompts cost what was expected, so nothing warns the anchor.
It also has more lengths, and peers that mostly lie. The worst of its replies takes 1.14 times as long.

## Cost
A peer that drafts before the anchor has read the prompt helps from the second pass on, and not from the first.

## Independent check
The test fails with this fix switched off. Twenty other seeds, with replies of 2 to 48 tokens, gave at most 1.14 times, and eight rehearsals of replies of 4 to 12 tokens under four attacks at most 1.06.
