# Bug 645: a lost cell keeps a key's places

## How it showed
It was a known issue of version 0.2.

## Cause
Only a cell can give up its lease.

## What was considered
No fix keeps the promise that `--at-once` holds for all cells together. The directory cannot tell a lost cell from one that is cut off and still starts that key's streams. `cells forget` is the operator's word that it is lost, and frees the places.

Leases that time out would need the cell to stop using its places when it has not heard from the directory. It cannot tell being cut off from the directory being down, and requests are promised to go on then. So one of two promises would have to go.

## Fix
The refusal stays, but it was a 429 that called the service full, which was untrue and sent the operator to look for capacity. It now has the code `quota_held_elsewhere`, and says that a cell or the directory does not answer, and names `draftmesh cells forget`.

## Test
`a_key_whose_only_place_is_in_a_lost_cell_is_told_so_until_that_is_forgotten`
