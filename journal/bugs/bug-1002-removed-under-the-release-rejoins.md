# Bug 1002: a server that release 0.2 had removed joined again after the upgrade

## How it showed
An independent check of the operator's tools removed and erased a server under the release, and upgraded the rest. At its next boot it copied the ledger and served.

## Cause
[Bug 725](bug-725-erased-anchor-joins-again.md)'s fix bars an id at one address, and the release recorded no address.

## Fix
An id whose removal has no address is barred at every address. To come back it needs a new number, which `invite` gives it.

## Test
`an_id_that_the_previous_release_removed_is_barred_although_its_address_is_unknown`.
