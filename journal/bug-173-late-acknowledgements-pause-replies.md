# Bug 173: one caller's large requests paused every reply on a slow link

## How it showed
An independent check gave a gateway a slow link to its anchor, and had one key send prompts of 400 KB through it. Other callers' running replies
paused for 0.9 s at 40 Mbit/s, and for 1.5 s at 20 Mbit/s, although the direction that carries tokens was idle.

## Cause
The fix of [bug 101](bug-101-tokens-swamp-a-gateway.md) made tokens wait for the gateway's acknowledgements. Those skip the gateway's queue, but not the
requests that are already in the link's buffers. The window closed until they came, and after 2 s the anchor would have closed the link.

## Fix
A closed window lets one message through every 200 ms, as TCP's persist timer does (`anchor/src/gateways/window.rs`). For a slow gateway the interval is twice
what it needed for its last message, so its backlog does not grow. The bound of 65,536 tokens and alternatives still holds.
The same runs then paused for under 0.6 s, on a machine that was very busy.

## Test
`a_reply_goes_on_while_its_gateways_acknowledgements_are_held_up`

## Cost
The link of a gateway that has stopped reading, but still sends, is closed only once that bound is reached or the link's buffers are full. Five full messages a second
are more than a link of a few Mbit/s carries. At 2 Mbit/s, beside one key's log probabilities, others' longest pause rose from 0.7 to 1.4 s in one run of each.

## Independent check
None yet.
