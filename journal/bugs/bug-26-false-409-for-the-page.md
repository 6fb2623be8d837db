# Bug 26: a change of the page got 409 though it named no revision

## How it showed

An independent check sent 40 `PUT /operator/page` requests with no revision, two at a time, and 17 got 409. Under faults
it also saw a change get 409 and take effect.

## Cause

The gateway filled in the revision that it had last heard of. And the ledger recognised a second copy of a change only
while that change was still the latest.

## Fix

The gateway passes on the request's revision only if it has one, and the ledger numbers the new page. Copies of a change
are recognised by their id, as for [bug 32](bug-32-revocation-that-revoked-nothing.md), so a late one gets the first
one's answer and undoes nothing.

## Test

- `a_change_of_the_page_names_a_revision_only_if_its_request_does`
- `a_page_that_names_no_revision_replaces_any_and_its_late_copy_succeeds_and_undoes_nothing`

## Cost

A change of the page has a new form on the link and in the log, and takes one more round trip to the leader.

## Independent check

It read the change for late copies, repeats by the client, and a failover between two copies, and found no false 409.
