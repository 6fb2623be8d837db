# Bug 252: peers exited when the anchors were started with the wrong model

## How it showed
In the same runs as [bug 251](bug-251-right-anchor-exits.md), every anchor had a model with another vocabulary for a few seconds, and the peers exited. A terminal's service starts its peer again only after five minutes, and [A13](verdicts.md) allows no exit at all.

## Cause
An anchor called its refusal of another vocabulary `lasting`, and a peer stops once every anchor has refused it in that way. Neither side can know which of them is wrong. Even a model that the ledger has accepted may be a mistake that the operator will undo.

## Fix
That refusal is no longer `lasting`. The peer logs it once for each anchor, and keeps asking, at most 4 s apart. The message names the anchors' `--model` among the things to check.

A peer that had fetched the wrong anchors' draft model would then have kept it, since it takes only later ones. So a peer whose vocabulary is refused now takes whichever model is on offer.

## Test
- `a_peer_with_another_vocabulary_is_refused_but_may_ask_again`
- `a_peer_goes_back_to_an_older_model_only_when_that_is_allowed`

Three older tests expected that refusal to be lasting, or the peer to exit. They now expect the same reason from a peer that keeps running.

On real processes, all three anchors were given another model and put right 20 s later, once during a reply and once while idle. The peer exited both times before the fix, and rejoined by itself with it.

## Cost
After a change to a model of another family, a peer fetches the new draft model within 4 s of its first refusal, and no longer at once. A peer that really has the wrong vocabulary keeps dialling. No message's layout changes.

## Independent check
Both tests fail with the fix switched off. The check found [bug 255](bug-255-peer-keeps-a-refused-model.md). It also found that the Python peer asked several times a second when it was refused, and logged every refusal.
It now backs off until it is welcomed, and logs each reason once (`a_python_peer_that_is_refused_for_now_keeps_asking_and_says_so_once`).

An anchor logs a refusal only at the debug level, and makes all handshakes on one task under its limit for peers' traffic. A refused peer asks no more often than one that finds the anchors full.
That was read from the code, and not measured with thousands of peers. The three older tests required the exit that A13 forbids, and their replacements still require the refusal and its reason.
