# Bug 1006: a quiet anchor quarantined the honest peers that its own drafts overtook

## How it showed
The demo's browser test twice saw no peer draft in 90 s, once on a very busy machine and once in CI. The first guess was that peers which stall in their first chats stay unused. That was wrong: with no stall, a peer drafted in only 2 of 39 races, and an honest one was listed as quarantined after 14 of them.

## Cause
There were two.

With one stream, the anchor's own drafts give each pass about six tokens. A peer learns where the text has got to only once the next pass has begun, so none of its drafts can be in time. The anchor took that for withholding.

The test also waited for luck. Such an anchor has already drafted nearly every token that a peer offers. Even release 0.2 showed a peer's token in only 9 of 36 races.

## Fix
If a pass goes further than a peer has time to draft, the peer is judged by the tokens that it drafts during the next pass, before they are known. In 52 races, none was then listed as quarantined.

The first attempt did that after every pass that went beyond the peer's drafts at all. Peers that are late on purpose then kept their jobs, and two rehearsals failed, with 1.23 times against a limit of 1.2, and 1.09 against 1.05.
Leaving such passes unjudged, as after forced tokens, would have let a proven peer read a quiet anchor's chats for nothing.

The test now looks for peers' tokens on anchors that do not draft for themselves, and asks for five where it asked for one. Peers draft about 60 of 120 tokens there. After a stall of six seconds, they did so again within three races.

## Cost
A peer that is right but always late is not caught while the anchor's own drafts overtake it. Its stream has those drafts meanwhile.

## Test
`a_peer_that_the_anchors_own_drafts_overtake_fails_only_if_it_drafts_nothing_ahead`
