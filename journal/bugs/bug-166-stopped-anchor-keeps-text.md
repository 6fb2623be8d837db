# Bug 166: a stopped anchor keeps text past the retention (open)

## How it showed
Text was erased while one anchor was switched off, and was still on that anchor's disk long afterwards. It goes when the anchor runs again. An outage
likewise delays every expiry by its own length. An anchor that waits for the operator's choice in a split keeps its text too, although its process runs.

## Cause
Only a running anchor can change its files, and only a quorum can decide that a stream has expired.

## What was tried
Nothing was built. Three cures were considered:

- Encrypting each stream under a key that only the other anchors hold would make a stopped disk useless by itself. A recovery from the one disk that
  is left would then be impossible.
- An anchor with no quorum could erase by its own clock. Clients could then not resume after a long outage, which is promised, and a wrong clock would lose replies.
- A removed anchor could empty its disk as it exits. That does not help one that is already off. It [has since been built](bug-1370-removed-anchor-keeps-its-text.md), with a check that the others have all its writes.

The anchor that waits in a split was looked at again, and nothing was built for it either. It keeps its disk because that holds commands which clients were told of and the other side lacks. The old text is in the same log and snapshot.

- It could drop the disk after a time. That loses confirmed data unless an operator acts first, which is the worse [bug 93](bug-93-wrong-clock-in-a-recovery.md) over again.
- It could apply the other side's erasures to its own state. But it cannot tell which of its entries were committed, and may not add any without a quorum. A snapshot that it rewrote alone would differ from
  those of its side's other anchors, and count as corrupt if the operator chose that side.

Until there is a cure, wipe the disk of an anchor that will not run again soon.

## Test
`erased_text_cannot_be_read_from_the_disk_of_a_stopped_anchor` is expected to fail. `an_anchor_that_awaits_the_operator_keeps_what_the_others_erase_until_their_ledger_is_chosen` shows why the anchor in a split keeps its text.
