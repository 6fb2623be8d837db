# The demo page

**The problem.** A newcomer's first minute showed nothing of what the project is for. The stand-in's nonsense looked like a fault,
the real model had no peers, and seeing a failover meant killing the right process within a second.

## What the mesh races against

| option | why it was or was not chosen |
|---|---|
| a private stream on the same cluster | The anchor's own draft model serves private streams, so "private" does not mean "no drafts". |
| a request field that forbids drafts | That stream would share passes that other streams' drafts make longer, which slows it by up to 14%. The race would flatter the mesh. |
| **a separate anchor with no peers and no draft model** | It is the benchmark's no-peer arm, and its text comes from another process. Under load it gets one anchor's share of the patrons. |

The separate anchor starts when the page is first opened, so `up` without the page runs the same processes as before, and one more
listening socket.

## Who drafted a token

Tokens that reach the browser together were often made in one pass, but one commit can hold several passes, and timing cannot tell
a peer's draft from the anchor's own. So a request can ask for `return_token_origins`. The origins then go through the ledger beside
the tokens, as log probabilities do, and survive a failover. Other requests pay one byte in each append.

## The first race

With the stand-in, the first race was drafted mostly by the anchor. Later races were not, because an anchor relies on a new peer only after
a trial on a real chat, and the first race was that chat. These are first races of 120 tokens on an idle 4-core VM, each on a new cluster.

| before the race | runs | tokens drafted by peers | by the anchor | speed-up |
|---|---|---|---|---|
| nothing, or a wait of up to 35 s | 5 | 16 to 25 | 68 to 77 | 2.46 to 2.51 |
| one reply of 60 tokens | 1 | 24 | 69 | 2.50 |
| **one reply of 120 tokens for each anchor** | 5 | 48 to 55 | 47 to 52 | 2.71 to 2.98 |
| nothing, with the anchors' own drafts turned off | 1 | 61 | 0 | 2.03 |

The last would colour every draft green, but it is not how a cluster runs by default, and it would hide that an idle anchor can draft for
itself. The warm-up replies take about a second, while the anchor with no drafts is starting, and ask a different question from the race.

## The cost that `--real` charges

The draft model is a copy of the target and is no faster, so the target must be slowed. These are single races of 120 tokens on a
4-core VM, in ms a token, with the browser on the same VM.

| cost | peers | load | no drafts | the mesh |
|---|---|---|---|---|
| `reference`, an 8B model on a GPU | 3 | none | 22.0 | 13.3 |
| `reference` | 3 | 3 patrons | 25.9 | 28.2 |
| an 8B model on a CPU | 6 | none | 51.3 | 31.1 |
| an 8B model on a CPU | 6 | 3 patrons | 62.6 | 43.0 |

The first guess was `reference`, to match the stand-in. But under load the small model's real work fills most of a 22 ms pass on
four anchors, and the peers, which run at the lowest priority, get no core. That shows a crowded laptop and says nothing about the
mesh. The CPU's cost leaves the cores mostly free, and it describes a backend that exists.

## Guarding the buttons

Listening on loopback keeps other hosts out, but not other web pages or other users of the machine. Checking `Origin` and `Host`
would stop the pages and not the users. A random token stops both, so it is the only check. It travels in the address's fragment,
which a browser sends nowhere, and then in a header, which another site's form cannot set.

## Continuing a reply on the chat page

The same seed with a higher limit would continue a reply exactly, but the anchor would first have to make all of it again: about a
minute for 1,024 tokens of an 8B model on a CPU. Letting a client supply the start of the assistant's turn would be quick, but any
patron could then put words in the model's mouth. So Continue is an ordinary turn that asks the model to go on.
