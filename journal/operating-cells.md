# Operating a service of several cells

Every command of an operator assumed one cluster. Three of them would have done harm in a service. `rotate --revoke-old` would have cut its own cell off
from the rest, `restore` would have founded a second service with the same keys, and `model` would have refused requests that other cells could take.

## Finding the parts
A setting with the directory's addresses would need an edit on every server of the first cell, and would go stale. So anchors write the layout to
`layout.json`, as they write the list of anchors, and commands start from that. A gateway has a file of its own, since it runs as another user, and commands that run as root must not trust it.

## Setting up
A new cell's first server could have run `init` with a copy of the secrets. The operator would then carry an anchor's certificate by hand, and the new servers' fingerprints would be
known only inside their cell, so every revocation would need 120 of them typed in. Instead a server of the service invites all the founders, and founds their cluster from outside.

The commands keep no note of their progress. Each asks the named machines what they have: no ledger, exactly the cluster that was asked for, or another. A machine of a forgotten cell that is merely
stopped looks bare from outside, so `join` itself refuses on a machine that has been in a cluster.

A site is written as `NAME@SITE`. A `--site` flag could not describe a cell that spans three.

## Revoking certificates
An authority for each cell would confine a theft to one cell. But a join token names its authority, so terminals could not move between cells. With one authority, a revocation must reach all or none.
Each cluster's members are doubted by the same rules as before. A thief can also edit the layout. A cell that the thief adds has no pins, and one that the thief has had forgotten is pinned and still serves. Either stops the command.

Refusing every list of `--recipients` that lacks a cell would let a thief block the revocation for ever, by adding cells. That is why `--shut-out-cells` exists.

## Changing the model
The anchors try the new model before their cell is drained, so a bad file costs no capacity. A repeat of an interrupted command cannot tell its own drain from the operator's. The directory could record who drained a cell,
but that is one more stage for every reader of the layout. The command instead takes drained cells first, and resumes every cell that it was given.

In the test, six clients send keyed requests through two gateways while two cells change from the stand-in to SmolLM2. The command is killed once, and repeated on another machine. Every request must get 200 at its first attempt.

## What watching costs
Every gateway asks every anchor for a report each 5 s. A report listed up to 25 peers of each state, and repeated every gateway's own report, so an anchor's traffic grew with the square of the gateways.
These figures are calculated for 120 anchors and 36 gateways. They assume 1 kB for an anchor's figures, 3 kB for its list of peers, and 2 kB for a gateway's report with 40 keys in use.

| design | kB/s from each anchor | kB/s to each gateway |
|---|---|---|
| as in one cluster | 550 | 1,800 |
| peers are listed only on request, and two anchors pass on each gateway's report | 16 | 53 |
| the directory asks the anchors, and gateways ask the directory (not built) | 0.2 | 38 |

The second was chosen. The third is cheaper still, but would blind the dashboard whenever the directory is down.

An attempt to measure the gain failed. With 24 gateways, 6 anchors and 600 peers, an idle gateway received 7.3 kB/s from each anchor of one cluster, and 6.9 kB/s from each anchor of two cells. But it also received 6.5 kB/s from each node of the directory, whose
reports are almost empty. Nearly all of that is the link's padded keep-alives. The guess that surveys are an idle gateway's main cost was wrong at this size. The table has not been checked with 120 anchors.

## Metrics
A node could label its own metrics with its cell. But a dead cell exports nothing, and only Prometheus's `up` is left to alert on. So the labels belong to the targets, and `cells targets` writes them.
A cluster on its own has no such labels, and the same rules then group all its anchors together.

## What the trials found
- An anchor hung for good while a cell was being added, on a busy machine. It looked like starvation. In fact an inspection kept the layout's watch borrowed while it took the ledger's lock, and the ledger writes that watch under that lock.
- The manual was followed on twelve machines, as processes with a script in place of systemd. `model` uploaded and tried a model before it found that the only default cell cannot be drained. It now checks that first.
  Its commands for servers without the package were run too. Systemd, separate machines, Prometheus and Grafana were not tried.
