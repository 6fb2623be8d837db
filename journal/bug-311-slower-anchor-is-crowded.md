# Bug 311 (open): beside very good peers, an anchor that falls behind the others is crowded

No token is wrong. The slowest replies take over 1.2 times as long as with no peers, which breaks promise 4.

## How it showed
The fix of [bug 244](bug-244-anchor-takes-up-drafting-too-late.md) was rehearsed with fresh seeds, 96 clients, replies of 48 tokens and the peers of `fleet-nasty`.
One seed of 24 gave 1.44 times the TPOT with no peers at p99, and the others gave at most 1.05. Before that fix, most seeds of this load gave over 1.2, so it is not known whether this cause was among theirs.

## Cause
In a record of every pass, one anchor drafted for itself and ran 45 to 60 of the 96 streams for over 6 s. Its streams gained over three tokens a pass, and few were out of slack.
But half of each pass was prefill, because the other two anchors ended replies so quickly that their clients sent many more prompts than with no peers.

The likely cause is that placement goes on giving the slow anchor about its share of those prompts. A stream's slack compares with its own anchor's passes, so it does not see the crowding, as in [bug 111](bug-111-slack-beside-private-chats.md).
Placement's decisions were not recorded, and no fix has been tried.

## Test
`an_anchor_that_gains_less_from_very_good_peers_is_not_crowded` is expected to fail.
