# Bug 255: a peer kept a draft model that the anchors refused

## How it showed
A check of [bug 252](bug-252-peers-exit-for-the-anchors-mistake.md)'s fix started the anchors with the wrong model and its draft model, and then with their own, which had no draft model.
The peer had fetched the wrong one, and was refused for ever. Before that fix it exited, and its service's restart cured it.

## Cause
A peer changed its model only when another was on offer. It also looked for one only at `--check-every`, however long that was.
And it took any moment without an anchor, such as a pause for a patron, as a reason to accept older models from then on.

## Fix
The peer acts on the refusal itself. Within 4 s of the first refusal of its vocabulary, and at each `--check-every` until it is welcomed, it takes what a newly started peer would take: the model on offer, or the stand-in if there is none.
At all other times it takes only a later model.

## Test
`a_peer_follows_an_anchor_to_the_wrong_model_and_back_to_one_with_no_draft_model`

## Cost
A peer that stays refused checks its file's digest once a minute. The peer relies on how that refusal's reason begins, which [the protocol](../docs/peer-protocol.md) now states.

## Independent check
The fix was read against a refusal by one anchor of several, a welcome during the check, and an offer that comes late. In each the peer has the right model by its next check at the latest. No new case was run.
