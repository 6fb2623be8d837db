# Bug 257: an operator's command gave up at an election, or at a stall of a second

## How it showed
On two crowded cores, `secrets rotate --revoke-old` failed with "no anchor is serving", although all three were running. Anchors were then paused at random, for up to 1.3 s, while clusters were set up.
Of 38 such runs, `init` failed in two, after it had founded the cluster and before every server had recorded its id, and `invite` failed in one.

## Cause
These commands looked only once for an anchor that serves, and made only one attempt at each link, which breaks after a second of silence. `invite` did repeat its request, but on the link that had broken.

## Fix
`init`, `invite`, `secrets rotate`, and `model` and `draft-model` as they begin, now repeat such a step for 10 s, as `anchors` already did, and say that they do. Each repeat has a new link, and makes every check of the server again.
An anchor whose port refuses connections is still reported at once, if another serves. A stall of over a second later in `model` or `draft-model` still ends the command, which can be [run again](../fault-coverage.md#commands-that-are-interrupted).

## Test
`a_rotation_of_certificates_outlasts_a_stall_of_one_anchor_or_of_a_quorum`.

## Cost
In a real outage, or beside an anchor that is hung or cut off, these commands take 10 s longer to fail.

## Independent check
The fix caused [bug 259](bug-259-revocation-ignores-a-stalled-witness.md): a revocation waited for a stalled anchor, but did not heed its doubts. That has been fixed, and so has the older [bug 260](bug-260-revocation-reaches-only-a-thief.md).
The other repeated steps were only read. A repeated `invite` is given the same number for the same address, which no other address is ever given, and a server accepts the certificates that it has already.
