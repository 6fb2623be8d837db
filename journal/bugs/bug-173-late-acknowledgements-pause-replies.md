# Bug 173: one caller's large requests paused every reply on a slow link

## How it showed
An independent check gave a gateway a slow link to its anchor, and had one key send prompts of 400 KB through it. Other callers' running replies
paused for 0.9 s at 40 Mbit/s, and for 1.5 s at 20 Mbit/s, although the direction that carries tokens was idle.

## Cause
The fix of [bug 101](bug-101-tokens-swamp-a-gateway.md) made tokens wait for the gateway's acknowledgements. Those skip the gateway's queue, but not the
requests that are already in the link's buffers. The window closed until they came, and after 2 s the anchor would have closed the link.

## Fix
A closed window lets one message through every 200 ms, as TCP's persist timer does (`anchor/src/gateways/window.rs`). For a slow gateway the interval is twice
what it needed for its last message, up to a second, so its backlog does not grow unless it is slower than that. The bound of 65,536 tokens and alternatives still holds.
The same runs then paused for under 0.6 s, on a machine that was very busy.

## Test
`a_reply_goes_on_while_its_gateways_acknowledgements_are_held_up`

## Cost
The link of a gateway that has stopped reading, but still sends, is closed only once that bound is reached or the link's buffers are full. Five full messages a second
are more than a link of a few Mbit/s carries. At 2 Mbit/s, beside one key's log probabilities, others' longest pause rose from 0.7 to 1.4 s in one run of each.

## Independent check
The test fails without the fix. An independent check ran real processes over links of 0.6 to 100 Mbit/s, beside one key's large prompts, its log probabilities, or both.
No link was closed, and no running reply broke or paused for over 0.5 s. Its proxy reproduced the first case only weakly: at 20 Mbit/s, the longest pause was
0.24 to 0.51 s without the fix and 0.18 to 0.30 s with it.

New requests still wait behind large ones. Beside eight prompts of 400 KB, others' first tokens took up to 0.24 s at 100 Mbit/s and 2.7 s at 20 Mbit/s, and at
5 Mbit/s their requests got 503, with or without the fix. They also got 503 beside log probabilities at 0.6 Mbit/s. A gateway
[should have 1 Gbit/s](../../docs/capacity.md).
