# Checking cells

The simulation and chaos had one cluster, and a checker that excused everything while it had no quorum. With cells, the point is what must go on while a part is lost.

## What a fault excuses
Recording every fault of a cell as unbounded would have needed no new rule, and would have checked only safety. Instead the checker works out what each request needs (`check/cells.rs`).
An accepted reply needs its own cell alone. A new one needs the directory only for a claim or to record its privacy.

Two cells that both answer one key give the same text, since the seed is the same. So the simulation also reads every replica every 10 ms of its time (`simulation/cell_audit.rs`). Chaos has only the gateway's headers for that, and does not check quotas.

## Telling who dialled
Chaos gave each node a relay of its own for every other, on its command line. Cells learn one another's addresses from the layout, so all nodes dial the same relay. Three ways to tell them apart were considered.

| way | why not |
|---|---|
| network namespaces and netem | they need root, and the kernel at hand had no netem |
| each node dials from a loopback address of its own | the servers would carry code that only a test needs |
| the relay asks Linux which process owns the socket | it works only on Linux; this was chosen |

A cluster with no cells or sites keeps its old relays, so its fault test is unchanged.

## What the first seventy seeds found
Two faults were the system's, and seed 11000007 showed both. In each, the directory had just been recovered from an old copy.

- **A revoked key worked.** The directory answered changes of keys before it had read its cells. It said that a key which only the cells knew did not exist, and then imported it. It now says nothing of keys to a gateway until it has read every cell.
- **Adding a key got 409.** The old directory had committed the key, and the new one had it from a cell without the change's id. The gateway now answers 503 if the directory was replaced while it asked.

The other failures were the new tests' own.

| seed | what the test had wrong |
|---|---|
| 11000003 | A request with no key leaves a tombstone in a cell that refused it. That is not an erasure in the wrong cell. |
| 11000002 | A gateway that is cut off from a cell must refuse a key that the other gateway has claimed there. |
| 11000001 | A cell that is added again with another model takes no default requests until the operator says so. |
| 11000009 | The operator recovered from one node while two others still had their disks. The ledger then splits, as documented. |
| 12000000 | An erasure of a new key needs the directory, and its client gave up after 90 s of the five minutes. |

In that last seed 3,033 stock requests, 531 resumes and 524 keys that name a cell were served without the directory.

## Planted bugs
`scripts/plant-bugs` has nine for cells. Each was tried on seeds that pass without it, and that have the fault which it needs.

| bug | seeds tried | the rule that fired |
|---|---|---|
| a claim moves with no fence | 1 | `OneStream` |
| a recovered directory imports no claims | 1 | `Finishes` |
| an erasure goes to any cell | 1 | `Erased` |
| the directory forgets private chats | 1 | `StaysPrivate` |
| a change of keys does not wait for the cells | 7 | `KeysInForce`, for a new key that got 401 |
| each cell applies a quota by itself | 1 | `QuotaInSum` |
| requests go to a lost cell | 1 | `Available` |
| stock requests wait for the directory | 2 | `Available` |
| resumes do not search the cells | 2 | `Available` |

The bug for a lost cell was missed at first, because such a cell also counts as full. It now hides both.
No planted bug makes a lost cell pause another's replies. Hand-made histories test that rule.

## `Shares` among twelve idle anchors
The rule was known to fire there, and the test was wrong. It sent five requests at a time, and wanted one on each of twelve anchors. Each request did go to an empty anchor, and nothing promises which.
The simulation now sends as many at once as there are anchors. The rule is the same, and so is the test for five anchors or fewer.
