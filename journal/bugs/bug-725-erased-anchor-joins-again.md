# Bug 725: a removed anchor that was erased joined again

## How it showed
An independent check of replication removed an anchor that had joined, erased its data as the manual says, and booted it. It copied the ledger and served.

## Cause
[Bug 24](bug-24-removed-anchor-joins-again.md)'s fix took an empty disk for a wish to come back.

## Fix
A removal bars the id and address with which the machine had joined. The bar is kept in the membership's extensions, beside the other records of removals.

Barring the id alone was not built, since it would break the documented way to change an address. Using the secrets folder's last membership was not either, since a folder can be shared, and an anchor that never served has none.

## Test
`a_removed_anchor_that_is_erased_stays_out_even_after_the_leader_that_removed_it_has_left`.

## Cost
To come back at the same address, such a machine needs a new `--id`, which `invite` gives it. Removals that an earlier release made have no bar, and a leader of that release ignores bars.
