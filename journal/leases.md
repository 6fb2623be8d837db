# Limits that hold for all cells together

## The problem
One ledger can count a key's running streams and a join token's terminals. With twelve cells that each count by themselves, `--at-once 1` would allow twelve streams, and a copied token twelve times its branch's terminals.
Every key has a limit by default, so whatever is done here is done for nearly every request. And requests must go on while the directory is down.

## Options
| design | why not |
|---|---|
| Give each cell the limit divided by the number of cells. | A limit of 1 cannot be divided. A key that uses one model would never get the other's part. |
| Give each key one home cell. | A key could then use only one model, and no more than one cell's capacity. |
| Count every stream in the directory. | It adds two commits to every request, and nothing can start while the directory is down. |
| Leases that time out. | A lost cell's places would come back by themselves. But every lease would also run out while the directory is down, and a cell that is cut off still runs its streams, so the sum would not hold. |
| **Leases that only their cell can give up.** | Chosen. The price is that a lost cell keeps its places until it returns or an operator forgets it. |

Only the last was built, since each of the others breaks a promise.

## The protocol
For each account and cell, the directory keeps how many places are *allowed*, and how many are *reserved*. The reserved places of all cells never exceed the limit.
To shrink a lease it lowers only the first number. The cell commits that, and reports what it is using. From then on its use can only fall to the new size, so the directory can free the rest.

`directory/tests/leases_model.rs` checks this with no policy at all, and with late and repeated messages: 119,589 states with a limit of 2, 231,665 with a recovery of the directory while the old one runs on, and 33,720 with a recovery of a cell.
It also shows that each of eight rules is needed. The three that are easiest to miss:

- **A recovered cell drops its leases**, since its copy may have places that have moved on. Anchors name the ledger's generation when they join, which is how the state knows.
- **An update names the cell's generation.** A recovered cell takes any revision, so a late update would otherwise bring an old lease back.
- **A new generation of the directory grows no lease until it has read every cell's.** Cells keep theirs meanwhile, and go on serving. The first cell starts with every place, so a running cluster is adopted in the same way.

A lease is checked again when the leader's decision to admit is applied, because it can shrink between the decision and its commit.

## Who asks
The first idea was that a gateway asks the directory for a place after a refusal. But terminals need places too, and they never meet a gateway. So the anchor asks, inside the request, and one path serves both.
A gateway only has to try the other cells when an anchor says that it could not get a place.

In the simulation, with delays of up to 2 ms, a request whose place was in its cell was answered in 5 ms, and one whose place had to move in 15 to 17 ms. A move takes two reads and four commits, so across sites it costs a dozen or more round trips.
To make that rare, spare places are leased in advance. Each serving cell has a weight of 1, or 4 if it is among the key's three preferred cells of its model, and 4 more for each place that it uses.
Gateways send a key with 32 places or fewer to its preferred cells first.

## What is not exact
- Cells are not read at one instant. One count can include both a stream that then ended and the stream that followed it elsewhere. A request is refused as over its limit only after two counts in a row say so.
  That makes a wrong refusal very unlikely, but not impossible. It cannot cause a wrong admission.
- A cell that is recovered from an old copy finishes the streams in that copy, whatever the other cells have started since.
- The 128 streams of an address's patrons are counted by each cell. Leasing them would put patrons' addresses in the directory, and let anyone create leases without bound.

Once a second the leader looks at every account in every cell. That has not been timed with thousands of join tokens.

## Twenty cells
`scripts/check-quotas` ran against 60 sleeping anchors with two models, on one machine whose load average was over 250. Moving a place took about a second there.

**Requests went unanswered for up to 44 s.** A busy key frees a place in nearly every round, so it was seldom counted as at its limit twice in a row. Its surplus requests waited 2.5 s in one cell, and the gateway then tried each of the others.

The first remedy was for the directory to say when the free places have gone to the key's other requests. A request that hears that twice, and then runs out of time, is refused as over its limit. That gave most refusals the right reason,
but waits of 49 s remained, since slow rounds do not always give two answers in time. So a gateway now also ends the search after 4 s. Two simulated cells did not reproduce the fault, and only the parts of these remedies have tests.

The check at first reported 35 replies under a limit of 32. It counted each reply until half a second before its client heard of the end, and that machine could be slower than that. Its clients now hang up on endless replies,
which needs no allowance, and no limit was exceeded. Three of 717 requests within their limits were refused on that machine, as they may be when a cell takes over a second to answer the directory. [The run at 120 anchors](cells-at-scale-again.md) repeats the check.
