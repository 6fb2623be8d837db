# The size of the code after the redesign

## The problem
Three redesigns took the guesses out of the ledger: [streams run to their end](streams-run-to-their-end.md), [two ledgers are never reconciled](two-ledgers.md),
and [a snapshot must be confirmed](confirmed-snapshots.md). The crates `ledger`, `replication`, `gateway` and `link` were expected to lose at least 4,000 lines by them.
**They lost 2,770: 1,679 of source and 1,091 of tests.** This entry says where the rest went.

## The counts
These are all lines of Rust, with comments and blank lines. Tests are the `tests` folders and modules, and the files of fixtures and of deliberate damage.

| crate | source at 5c974819 | source at 45390bd4 | tests at 5c974819 | tests at 45390bd4 |
|---|--:|--:|--:|--:|
| `ledger` | 10,076 | 9,672 | 6,668 | 5,671 |
| `replication` | 8,891 | 8,162 | 7,947 | 8,219 |
| `gateway` | 10,041 | 9,927 | 5,613 | 5,151 |
| `link` | 2,246 | 1,814 | 178 | 274 |
| all | 31,254 | 29,575 | 20,406 | 19,315 |

The new crate `upgrade`, which reads the old disk formats, is not counted. Its `src` has about 3,500 lines.

## What took the savings back
The estimate counted the files that would go, and about that much did go. It left out what had to replace them, and what was added at the same time.
The table counts whole files of source at ec90e24e, and leaves out those that only moved. A few of the new files took over some lines from older ones.

| files | lines |
|---|--:|
| **Deleted** | |
| guesses about clients: the grace, holders, revival, acknowledgements, gateways' identities and locks | −2,444 |
| ordering and merging ledgers: lineage, branches, clock skew, the old founding | −1,154 |
| snapshots' histories, copies and replays | −496 |
| **New** | |
| founding a ledger: ancestry, pledges, the log that is set aside, the operator's choice | +998 |
| upgrades: inheriting an old ledger, and versions that can be rolled | +375 |
| confirming checkpoints, quarantine, and rewriting a file after a failed sync | +281 |
| sealed replies, and the token tables | +227 |
| refusing unsupported fields, and resetting a reply that was cut | +187 |
| cancellations, the limit on unread streams, and random ids | +146 |
| **All other files, net** | +187 |
| **Total** | −1,693 |

The second redesign saved least. Refusing to reconcile two ledgers takes nearly as much code as reconciling them did, because a founding can be interrupted at any step.

## A search for what was left over
All the source of the four crates was then read in one go. The guess was that changes made side by side would have left much that was needless. That guess was wrong.
Nothing was found that served the grace, gateways' identities, reconciling, copies of snapshots or provisional keys, and the four crates had no import circle.

The compiler does not warn of a public function that no one calls. So each was marked as deprecated for one build, which lists every use. Fields were searched for by name, which can miss one with a common name.

- **Unused.** `Replica::has_former`, `Inspection::committed`, a second way to call `operator::found`, and one dependency of `link`'s tests are gone. So are four accessors of `Committed`, which only that type and one test used.
- **Written and never read.** The ledger recorded whether a new model had the same vocabulary. It has had no use for that since it began to keep the token tables.
- **Written several times.** Each of these is now written once: the wrapper around an accepted socket, the dropping of idle callers, reading a JSON body, the header that forbids caching,
  choosing the first anchor to ask, looking up the orphans, marking the log's header as changed, and three pieces of tests' set-up.
- **Two ideas in one file.** The gateway's router gave up the followed streams to `upstream/follows.rs`. That made the code 70 lines longer, since the connections are now passed as an argument.

Together these added 14 lines of source and removed 30 of tests. Fixes and features that came later are not in these counts. With them, at 8ee71efb, the four crates have lost about 1,800 lines.

Some repetition stays. `ledger::Settings` repeats nine fields of `replication::Settings`, so that those who set up a ledger need not know of the replica.
`Listener` has three ways to accept, so that a simulated one need only supply the simplest. `Guarded` resembles `Checked`, but covers only the fields that a type names.

## What else could go, at a price
None of these was done. The lines are those of the files named, and each would also take calls elsewhere and tests with it.

| what | lines | the price |
|---|--:|---|
| the checksums in `ledger/src/state/checksums*`, and the gateway's second parser | 327 | A bit that flips in memory could reach a client. Servers would need ECC. |
| the trials in `placement/crashing_streams.rs`, and `state/streams/crashes.rs` | 301 | A plain count of crashes would end harmless streams along with a deadly one. |
| `state/inherited.rs` and `storage/inheritance.rs`, with the crate `upgrade` | 275 | Folders of formats 5 and 9 would have to be opened by an earlier release first. |
| `state/compact_map.rs` | 199 | A third to a half of each leaf of the large maps would be empty. |
| `membership/silence.rs` and `hearing.rs` | 194 | A leader with a faulty network could take a healthy anchor's vote. |
| the gateway's `upstream/backup.rs` | 49 | Replies would pause for 400 ms when a link fails silently. |
| `replication/src/preview.rs` | 40 | After a power cut, no prompt would be prefilled until the ledger served again. |

The price of the third falls as old installations are upgraded. Each of the others would give up a behaviour for about 1% of the source, or less.
