# The tests after the redesign

The redesign of the ledger, and the work on requests and pages beside it, dropped or renamed 347 of the 1,993 Rust tests at 5c974819, and changed many more.
An independent check derived the list from the differences, including the rigs, the lab's checkers and simulation, `scripts/independent-check`, and the
browser and SDK tests. Its rule was that a test of a mechanism goes with that mechanism, a test of what a client or operator sees stays, and no fault
test's limits, timing, workload or seed is loosened. Nearly all of the 347 went with their mechanisms or were replaced as strictly. These were not.

## Faults that a lost test had hidden
| test | fault | fix |
|---|---|---|
| A gateway is paused between its request and the anchors' answer. These went with the revival of streams. | After a pause of 4 s the client got 503, although it is promised its whole reply. | A pause uses up only a part of the wait for a quorum. The tests are back in `gateway/tests/api/pauses.rs`. |
| A gateway and its copy, which were given different seeds. | A kernel that does not know that it was copied repeats its original's bytes for a while, so both could draw one id. This was found by reading. | The time of each draw is mixed in. The simulated test keeps its two seeds, and a unit test gives both the same bytes. |
| `generate` is sent the line `{`, which had been made longer. | It held back a first line of under three bytes, while it waited for a byte-order mark. | It waits only if the first byte could begin one. The line is `{` again. |

## Restored, and passing
- A running stream outlasts many outages with a moment of service between them.
- Emptying the disks of either side still ends a split, as `anchors choose` does.
- Survivors of a recovery: empty ones that restart, one whose snapshot takes minutes to install, and one that rejoins after its disk has failed at any step.
- The random faults after a split again take snapshots by size, which also gives their seeds their former draws.
- A damaged leader: its writes are cut short at each of 30 steps and not at 12, it goes wrong before its first snapshot, and it is repaired once its hung disk works.
- A follower that has missed large commands catches up while the third voter is away.
- Erased text leaves the disks after an outage without `--trust-disk` too.

The tests of `draftmesh model` hold a change up with a long reply, which must outlast their commands. On a busy machine those took up to 32 s, and the
stand-in does not slow down with them. It now runs ten times slower in the five tests on one server. The two on three servers, which took 8 and 19 s, keep
its usual speed of about 21 ms a pass, for 8,000 tokens.

## Looser, and accepted
- A crash in the middle of a founding may now make an anchor that had pledged itself restart within its process. The cluster is still founded once, with no operator.
- A restored pilot that has run alone needs `anchors choose`, where it used to rejoin by itself if no client had used it.
- What only the side that is given up has revoked works again. `anchors choose` names those keys first.
- Erased text may stay on a running anchor's disk during an outage, when the promise's clock stops. The random faults after a split excuse what a later order gave up.
- The simulations of absent gateways excuse a 429 for 10 s after a lost gateway and not for 1 s, since streams now run on. The other simulations went from 30 s to 10.
- In `scripts/independent-check`, a third of the background responses became sealed ones.

The costly schema of `costly_schemas` and `late_masks` had to change, since white space now breaks up the old one's run of forced text. It forces
the same 18 MB after the same cheap start, and the tests still require that the reply begins and then meets the limit.

## The bugs that the redesign removed
None is an expected failure any longer. Paths leave out `crates/`.

| bugs | ordinary test |
|---|---|
| 150, 228, 229, 317 | `anchor/tests/gateways/unread.rs` and `copies.rs`: a reply finishes and can be resumed, whatever becomes of its gateway |
| 227, 230, 231 | They have no meaning, since no stream stops for want of a reader. `gateway/tests/api/departures.rs` tests that a late client gets its reply. |
| 333, 388, 389, 393, 471, 472, 544 | `anchor/tests/gateways/unstored.rs` and `gateway/tests/api/sealing.rs` |
| 535, 565, 588 | `ledger/src/tests/vocabularies.rs` |
| 539 | `ledger/src/tests/choices.rs` |
| 560 | "a stream is resumed however long its caller blocks", in `draftmesh/tests/scripted_gateways.json` |
| 582 | `gateway/tests/api/openings.rs` |
| 93 | `replication/tests/scenarios/splits.rs` |
| 232, 234, 235 | `draftmesh/tests/servers/split_keys.rs` |
| 238, 370 | `replication/tests/scenarios/returning_voters.rs` and `snapshots.rs` |
| 589 | `draftmesh/tests/servers/models.rs`, and `anchor/src/model_folder.rs` for two trials before any order |
| 590 | `replication/src/storage.rs` |
