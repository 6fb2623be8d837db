# Bug 44: name lookups starved the ledger's writes

## How it showed
While all name servers were down, one anchor's death stopped the other two, whose links were intact. Each had over 500 threads.

## Cause
Dialling the dead anchor started a lookup every 100 ms. Each held a thread of the pool that also writes the ledger, until the pool was full.

## Fix
A name has at most one lookup under way, on a thread that is not of that pool. See also [bug 43](bug-43-slow-name-lookup.md).

## Test
`any_number_of_dials_share_one_lookup`.

## Independent check
No other lookup on a dial's path was found.
