# Bug 1213: among thousands of keys, one change of keys stalled a gateway

## How it showed
An independent check added one key to a cluster that had 20,000. With 6 anchors, every reply paused for 1.3 to 2.6 s. With 10, a new gateway had not settled after 70 s.
The anchors closed its links as silent, and each new link brought the same work again. Adding keys one by one also took quadratic time.

## Cause
Every anchor sent every gateway the whole list at each change. The gateway built an index from each list, and then walked all the lists for nearly every announcement, under the lock that tokens need too.
Every node rewrote its whole file of keys, and a directory sent each cell the whole list, which went into the cell's log.

## Options
| option | verdict |
|---|---|
| a numbered log of changes, and a position in it for each reader | Every position must be given up at a rollback, a recovery or a change of ledger, and the rules for those are subtle already. |
| the structural sharing of persistent maps | It helps only between copies that descend from one another, which those of two anchors do not. |
| **a Merkle tree in each copy** | Chosen. Any two copies are compared in time that depends on their difference, so the gateway's rules stay as they were. |

## Fix
- **Copies.** `Grants` keeps two Merkle sets, of all keys and of the revoked ones. They are neither stored nor sent.
- **Links.** Under link version 16, an anchor sends the list once, in parts of 1,024, and then only the changes. Under version 15 it sends whole lists, as before.
- **The gateway.** It takes a list in outside the router's lock, with a break after every 256 keys. New links take turns, and share the memory of the list before theirs. After three links in a row that each lasted under 2 s, the wait before the next dial doubles, up to 1.6 s. A dial that fails is still repeated after 100 ms, since it costs nothing.
- **Disks.** From ledger version 22, a change is appended as one line to a `keys.json` or `gateway-keys.json` of 64 KiB or more. The file is rewritten once it has doubled. An unfinished last line is ignored, and any other bad line makes the file corrupt.
  A second file for the changes was rejected, since every copy, deletion and check of `keys.json` would have had to cover both.
- **Commands.** `draftmesh secrets add` and `revoke` no longer read the list before they make their change.
- **Cells.** From version 22, a directory's node sends a cell only what has changed since the last copy that the cell confirmed to it. A cell that lacks the earlier changes ignores those, and is sent everything.

With 10 anchors and 20,000 keys, the same check now found that adding a key paused a reply for 0.09 s, against 0.07 s before the change, and that no link was lost. That was a development build on a crowded machine.
Beside five anchors of 0.3, which send whole lists, the pause was 0.25 s. A gateway of 0.3 still stalls beside upgraded anchors.

On that machine, founding the larger cluster once took 90 s. The command decoded all the founders' folders in one task, within one time limit, so each now has a task of its own.

## What still grows with the keys
- A new link carries the whole list, and so does a directory node's first copy to each cell after it starts.
- The dashboard's list of keys, a directory's periodic review of leases, and a ledger's snapshots cover every key. No change of keys sets those off.

## Tests
They count the keys that are read or written, or bytes, and never time.

- `no_announcement_costs_work_in_proportion_to_the_keys` and `a_whole_list_from_an_anchor_of_the_previous_release_is_read_only_once`
- `a_long_list_is_taken_in_by_short_steps` and `links_that_keep_ending_at_once_are_dialled_less_and_less_often`
- `a_change_among_thousands_of_keys_reads_and_sends_only_that_key`
- `a_change_among_thousands_of_keys_writes_only_itself`, and the others in `crates/secrets/tests/key_files.rs`
- `a_cell_takes_changes_of_the_keys_only_if_it_has_all_that_came_before_them` and `a_new_key_reaches_every_cell_and_gateway_without_a_copy_of_the_others`
