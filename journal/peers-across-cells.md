# Peers across cells

## The problem
A terminal has one address and one join token. With 48,000 terminals and 120 anchors, all of them may dial one anchor, which takes a few thousand at most. Each must end up with a model that its drafters fit, in a cell that needs it, and near by.
Terminals are the hardest thing to upgrade, so this had to work with the messages that they already know.

## What anchors know
Addresses and vocabularies are in the layout, which every cell commits, so they outlast the directory. The figures are a *census* that the directory's leader exchanges with every anchor twice a second, and no one commits.
A cell's status could not carry them, since only one of its anchors is asked for that, and all of them need the answer.

## Three rules
| rule | what it evens out | why it is separate |
|---|---|---|
| A crowded anchor sends newcomers on | connections | Nothing is known of a newcomer, and turning it away costs one handshake |
| An anchor moves peers that have passed their probes, with a time constant of 20 s | good peers | Cells are added, load shifts, and anyone can open connections. A move costs a probe and a trial |
| The answer to a terminal's question about drafters names its model | terminals for each vocabulary | A change costs a download. New terminals have nothing to lose, so they do most of the sharing |

In a model of the first rule, 48,000 peers dialled one anchor. They needed about 51,000 referrals, and about one in 200 ended up off its site. In a model of the second, a twelfth cell was sent 1,760 peers for a share of 1,833, and then none moved.
The third has only been tested rule by rule, and never with a fleet that downloads.

## What failed
The second rule was tried with real processes: three cells of three sleeping anchors, 270 streams and `fleet-600.json`, with one cell resumed after all peers had joined the others. Its share is about 160 of the 480 that pass the probe.

| what was balanced | cores | good peers in the new cell | why |
|---|---|---|---|
| drafting power, moving only proven peers | overloaded | 31 after 100 s | Most peers were waiting for trials, and proven power was as little as a tenth of the whole |
| drafting power, moving untried peers first | overloaded | 59 after 100 s | The powers did even out, but each cell's varied by half or more within seconds |
| the same | quiet | 290 after 50 s, and rising | The new cell rated its 290 peers at 47, and the others rated 90 each at 120 to 135 |
| **the number of good peers** | overloaded | 120 after 60 s | The others had 168 and 148, so the mean was 145. It has not been run on quiet cores |

Drafting power was the obvious measure, since a cell's own anchors are balanced by it. But there a peer carries its reputation in a ticket. A peer that changes cells is a newcomer, and its power is multiplied by that anchor's trust in newcomers.
So the more peers a cell was sent, the less it seemed to have. The model had given every peer a power of 1, and could not show this. Counting ignores how fast peers are, which evens out among hundreds.

Two smaller mistakes:

- With no directory, an anchor at first used a judgement of its own crowding that was half a second old. A test's 400 peers all arrive sooner than that. It now compares its present count with the mean of its cell's other anchors.
- With the same slack for every anchor, a cell with twice the load got 5.5% too few newcomers. Anchors are drawn by their free room, so it had to lag to be drawn more often. The slack now grows with the load.

Nearness can cost balance. With ten anchors on three sites, and a third of the peers near each, one anchor got only 77% of an even share. A cell's own balancing corrects that for proven peers.

## Not tried
Tickets between cells would spare a peer its probe and keep its reputation. They need each anchor's ticket key in the census, and a reputation that was earned with one model would vouch for another.
