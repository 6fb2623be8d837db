# Windows, and who drafts for whom

**The problem.** On real traffic the slowest streams are short replies to long prompts. A good peer needs 3 s to prefill 4,000
tokens, and the reply is over in one. With 96 tokens of the text it is ready in 74 ms, and a sixth less accurate.

## One value, no ladder
I began by planning a rule: a team on a window, a second team on the whole text, and a hand-over. None of that had to be written.
A set of jobs is valued as the logarithm of its speed-up, from each moment at which a peer becomes ready, times the chance that the reply
is still running then. That chance is `H / (H + t)`, where `H` is the time of the tokens so far plus 64. A job begins if it adds more
than its messages cost, with whichever window adds most, and ends when it no longer does. From that alone:

- the anchor's own prefill is free time for a peer, so longer prompts get wider windows;
- with peers to spare, some start narrow while others take the whole, and the narrow ones are let go as those become ready;
- with none to spare, a stream's one peer widens its own window once the reply has run long enough to repay the pause;
- a stream that is behind takes a peer from one that is ahead, which takes an idle one.

A team of `n` was measured in [trees.md](trees.md) to give 0.77, 0.87, 0.93 and 0.96 of its limit at 4, 8, 16 and 24. That is nearly
`n / (n + 1)`, which is what the value uses. Teams therefore shrink as the load grows, with no count of places.

The figures are in [scheduler.md](scheduler.md). Horizons two and four times as long changed none by more than the noise.

## Distance
A peer more than a pass away used to be worth nothing. It is now discounted for the tokens that it must anticipate during a round trip,
and sends what it has six times a pass, since it cannot know which pass it is drafting for.

## What peers keep
An idle peer is indexed by digests of the text that it holds, within that text's privacy scope, and a stream considers the best holder of
its longest prefix. The anchor tells the peer how much it may reuse, so that its speed shows nothing across scopes. A peer holds one text, not
several. At `shared` few peers are idle and most start from a window, which was enough there: 39.5 / 45 ms a token.

## Following a stream
When a stream moves, its drafters' caches are as valuable as the anchor's. Each proven drafter is told the stream's standby, with a ticket
that is signed with the stream's id. No key had to be distributed, and a ticket cannot wipe a debt: it is good once, for six seconds after
its stream has moved, and vouches for at most 100 tokens of service. A peer that is moved only to even out the pool has no ticket, and starts again.
