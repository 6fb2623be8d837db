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
A peer that stays refused checks its file's digest once a minute. The peer relies on how that refusal's reason begins, which [the protocol](../../docs/peer-protocol.md) now states.

## Independent check
With the fix switched off, the test's peer had not rejoined after two minutes. With it, the whole test took 24 s.

A real peer with the default settings then stayed beside an anchor that was restarted nine times, with the stand-in, a real model alone, and that model with either of two draft models. It never exited, and joined whenever it could.
That took at most 12 s, with one exception. An anchor that had been refusing the peer and offering nothing was given a draft model, and the peer noticed at its next `--check-every`, after 42 s.
A refusal by one anchor of several was only read.
