# The directory, and which cell has a request

## The problem
One ledger sends every token to every anchor, and one thread plans for all of them. Run alone with 133 streams an anchor, the planner needed 0.06 of a core at 30 anchors
and 1.1 at 100, where the leader would also send 5.9 Gbit/s. A ledger that logs no tokens still needed 2.3 cores to plan for 300. And with one ledger, one bad command stops everyone.

So a large service is many *cells*, each of which is today's cluster. That leaves one hard question. An `Idempotency-Key` must never get two replies, and its `DELETE` must find the one that it got,
although cells fill up, come and go, and gateways keep nothing.

## Where a request goes
| design | why not |
|---|---|
| Hash the key to a cell. | A full cell would refuse requests that others have room for. Adding a cell moves keys. `DELETE` names no model, so the hash cannot be over one model's cells. |
| Hash the key to a cell that holds only a pointer. | No node is shared, but a lost cell then blocks new requests for its share of all keys, whichever cell would run them. |
| Ask every cell first. | Two gateways can both hear "no". One lost cell blocks every key. |
| **A directory holds a claim for each key.** | Chosen. A lost cell blocks only its own streams. The price is one more commit before a keyed request, and one more thing that can be down. |

## The directory is a ledger
The first plan was a new state machine on the `replication` crate. It would have needed its own founding, forced recovery, changes of members, commands for keys, export, backup, and a
gateway's rules for telling an old copy from the real one. Those are the parts of this project that have had the most bugs.

A witness already ran all of that with no model. So a directory is a ledger of the usual kind whose nodes have no model, and whose state has one more part. `anchors`, `secrets` and the chat page's settings work on it
unchanged, and so do the records of private chats and their expiry. The cost is two `Option`s in every ledger's state.

## Claims and fences
The design began with seven rules: a deadline on each claim, judged by the cell's clock; a fence for one attempt; an "erased" mark that pins a claim; a release by the cell; and a special rebuild after a recovery.
Three observations removed most of them.

- **Numbers can replace deadlines.** Claims are numbered. A cell has a *floor*, and treats every lower number as fenced. To release claims, the directory raises the floor to a number that was current 30 s ago, and then asks which
  streams the cell lacks. No clock is compared with another. The floor also lets the cell forget its single fences, which would otherwise need an expiry of their own.
- **An erasure is an opening that leaves a tombstone.** If a cell makes *any* record only under a claim that it has not fenced, then an erasure that arrives between a fence and a move is answered `Fenced`, and follows the claim. No mark is needed.
- **A recovered directory, a new cell and a cluster that becomes the first cell are one case.** In each, a cell has records that the directory lacks. So there is one procedure, *enrolment*: the cell takes only this generation's claims from then on, and the
  directory reads its streams, private chats and keys. A directory that has lost every disk is replaced in the same way.

What is left is one rule: **a cell makes a record of a stream only under a claim that it has not fenced, and fences a claim only if it has no record.**

## The model check
`directory/tests/model.rs` was written before the code. It has one key and two cells. Any claim that was ever granted may reach its cell at any time, which stands for any number of gateways. With three claims before a forced recovery and three
after it, all 11,420,802 states are safe. That takes four minutes, so the usual tests run two smaller cases. Each of seven rules was then left out in turn, and the search found a failure within 13 steps.

It found no fault in the design. These came from reading the code against it, and the model does not cover them:
- Two recoveries at once could each enrol every cell, in different orders, and end up with one cell each. A compare-and-swap does not prevent that. A cell therefore passes only to a generation that has *replaced* its own.
  Two rivals then both wait, until an operator chooses.
- A recovery can lose the entry that added a cell. So a new cell serves only once an older one has a layout that lists it, and a recovered directory takes in the cells that those layouts name.
- A recovery can also lose the entry that let a cell serve. The first version did not wait for such a cell, as an independent reading found. A new generation now awaits every cell that it lists.
- Forgetting a lost cell must not free its keys, or a repeat would get a second reply. Its claims stay for half an hour, and count as tombstones.

## What an independent check found
All three faults needed a directory that had been recovered or replaced. None was in the claims, which were all that the model covered.

- **A replaced directory still gave out chats' levels.** Cells checked the generation of a claim, but a request with no key has no claim. One gateway went on asking the old directory, because that had taken a few more orders and so had
  the higher revision. 28 turns then ran below their chats' levels. Every answer now names its generation, a new generation's revisions start above any that the old one can reach, and a new key succeeds only once some cell has it.
- **A removed cell's private chats were then only in the directory**, whose successor knows only what the cells know. A leaving cell now hands them to the others first.
- **A directory that was recovered twice from one old copy could never enrol its cells**, which belonged to a generation that it had not heard of. `cells add` now lets it take them over, as long as it has not served.

## The tombstones of a removed cell
The same check showed that an erased key of a removed cell got a second reply, if the directory was then recovered or replaced within half an hour. Its claims had stood in for the cell's tombstones.

| design | verdict |
|---|---|
| The cell stays until its tombstones have expired. | The simplest rule, but a removal would take 45 minutes, and a client that repeats its `DELETE` would delay it for ever. |
| Another cell takes the tombstones as they are. | Two cells can then have records of one stream. A tombstone that outlived its claim could hide a later reply to the same key from a recovered directory, so that `DELETE` would miss it. |
| **Another cell takes them under derived ids.** | Chosen. Their storage, expiry and import need no new code. The directory refuses a key that has no claim of its own if its derived id has one. At worst a key gets 410 for longer than it need. |

## What it costs
120 anchors start about 1,400 streams a second. If every one has a key, the directory holds 3.8 million claims, since each lasts through the retention and the tombstone. On a busy Zen 5:

| | |
|---|---|
| memory | 74 bytes a claim, or 280 MB |
| applying one claim | 9 µs, or 1.3% of a core |
| a snapshot | 0.5 s to encode |

So one Raft group is enough, and claims are not sharded. They have no index by cell or by age, which would add nearly half to the memory. The sweep walks all of them instead, at 16,000 a second, and so reaches each within about four minutes.

One guess was wrong. The directory keeps a link to each cell, and at first left it unread between questions. A link measures delays by its keep-alives, so each pause would have counted as a stall and lengthened the node's election timeouts.
A task now reads every link at all times.
