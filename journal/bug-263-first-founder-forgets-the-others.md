# Bug 263: the first founder to join could drop the others from its folder's list

## How it showed
`a_revocation_that_reaches_only_a_thief_who_lists_no_other_anchor_fails` failed in one run of the whole suite. It stops a cluster about 100 ms after the founding. The revocation then said that no anchor was serving,
although one was, at a founder's address. It changed nothing.

## Cause
This was found by reading, since the folder was gone. An anchor rewrites the list every 200 ms, and kept only the anchors that had joined. In that run the others joined about 20 ms after the first began to serve.
A server that stops after such a write knows of no other, and [bug 260's check](bug-260-revocation-reaches-only-a-thief.md) relies on that list.

## Fix
An address that is on the list stays there for as long as the cluster's membership has it. A newcomer is still added only once it has joined.

## Test
`a_founder_stays_on_the_list_until_it_joins_and_a_newcomer_stays_off`, which fails without the fix. The test that failed is unchanged.

## Cost
None is known, and no format has changed.

## Independent check
It only read the change, and found no fault. A folder that has no list when its anchor starts can still omit the other founders until they join.
