# Only the ledger changes keys

## The problem, and how we knew
Keys used to flow both ways. `draftmesh secrets` wrote to a folder, any node that read the folder committed what the ledger lacked, and every node wrote the
ledger's keys back. Copies merged in any order, so no old folder could undo a revocation, and a revocation that a recovery lost came back by itself.

The price showed once a pilot could be restored from an image. Whatever a revoked operator did on that copy flowed into the real cluster through the pilot's folder
([bug 205](bugs/bug-205-revoked-operator-adds-a-key.md)). The fix recorded each key's author, then seals, and then dates, in 144 lines with their own searches for counterexamples. It left three bugs
([232](bugs/bug-232-revoked-operator-revokes-honest-keys.md), [234](bugs/bug-234-honest-key-falls-with-its-author.md) and [235](bugs/bug-235-revoked-operator-on-a-regrown-pilot.md)), each with a proof that no rule
could fix it: the honest case and the thief's have the same grants. The proofs all assume that the two histories are merged.

## The decision
They are not merged. A running ledger takes keys only from an operator's request that it checks itself. A secrets folder holds an export of the keys and the page,
and a ledger imports one only in the entry that founds it. A grant is in force or revoked, and has no author and no date.

Three things that the old flow gave had to be kept.

| what | how |
|---|---|
| An old data folder on a pilot revives no key | A folder may veto. An anchor whose folder has a change that the caught-up ledger lacks does not join, and waits for `recover` |
| A recovery keeps the revocations that survive anywhere | `recover` reads the folder of every anchor that answers, with its gateway's file, and the founding imports them |
| `secrets add` works before there is a cluster | It edits the export. A founding closes the folder as it reads it, under the folder's lock, so no edit can fall between the two |

## Options that lost
- **Compare positions, a ledger id and a counter.** Ids have no order, and a lone anchor draws a new one at every start, so the counters of two ledgers would have had to be compared.
  A pilot that is restored and then changed reaches the same count with other changes. Comparing contents needs no counter in the ledger: keys are only added and revoked, and the page has a revision.
  An export's revision is now derived from its contents, and serves only to tell when a folder has caught up.
- **Exempt every ancestor's export from the veto.** This was the first design, so that an anchor which a recovery left out could rejoin by itself. It is wrong: an old data folder that is
  started again is a descendant of the very ledger that revoked the key. Only ledgers that an operator's order has replaced are exempt.
- **Let `recover` commit the folder's changes to the running ledger**, since a vetoed pilot has a quorum. That is a path from a folder into a running ledger, and it would hide that tokens and erasures were lost too.
- **Have the ledger refuse keys that it does not know.** A gateway can hear of a new key from one replica before another has applied it, so a good key could get 401. Instead a gateway starts
  with only the operator keys from its folder, which an outage needs, and takes every other key from the ledger that it follows. When it follows another ledger, it drops the first one's keys.
- **Write the folder after confirming a change.** A pilot that died in between, and came back on an old data folder, would revive the key. The answer waits for the write, for at most 1 s, so that a hung disk cannot stop revocations.

## The price
- Keys cannot change in an outage. Before, a revocation waited in the folder, and that server's nodes obeyed it at once.
- `draftmesh secrets` needs `anchor.pem`, so it no longer works on a machine that has only a gateway. The dashboard does.
- A revocation that only a left-out server, or a machine with only a gateway, knew of is lost by a recovery. `recover` says so.
- What was done on a side that an operator gives up is lost, honest revocations included. `choose` says so.
