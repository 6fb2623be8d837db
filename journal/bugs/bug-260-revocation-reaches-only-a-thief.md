# Bug 260: a revocation that reached only a thief reported success

## How it showed
The honest anchors were stopped, and a thief began a cluster of its own at the stolen server's address, with that server's key. No removal had been ordered. `secrets rotate --revoke-old`, on an honest server,
sent certificates to the thief alone, and said that every earlier one was revoked. The honest anchors would have been shut out or left unrevoked. It was found beside [bug 259](bug-259-revocation-ignores-a-stalled-witness.md).

## Cause
The command doubted an anchor that a list had too many, but never a list that had too few.

## Fix
Without `--recipients`, the command changes nothing if the anchors that serve leave out one that its own folder lists, unless that folder has recorded a removal which explains it.

## Test
`a_revocation_that_reaches_only_a_thief_who_lists_no_other_anchor_fails`, with real processes.

## Cost
A copy of the folder that is older than a removal needs `--recipients`. No format has changed.

## Independent check
The test fails with the fix switched off. But a thief could order the removals that explain its list, which is [bug 261](bug-261-thief-removes-the-other-anchors.md).

With and without that later fix, 23 honest revocations on real processes all succeeded. They were run from each founder's folder, from invited and removed servers, at once after a removal, after replacements under the same name
and under another, and on a pilot as it grew. The cases of bugs 14, 33 to 36 and 59 to 66 held. That of bug 35 now ends in this fix's refusal, so it was also run with `--recipients`, and the stolen certificate was then refused.
That of bug 62 needed a longer reply to set itself up on a busy machine.
