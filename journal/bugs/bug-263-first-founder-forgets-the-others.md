# Bug 263: the first founder to join could drop the others from its folder's list

## How it showed
`a_revocation_that_reaches_only_a_thief_who_lists_no_other_anchor_fails` failed in one run of the whole suite. It stops a cluster about 100 ms after the founding. The revocation then said that no anchor was serving,
although one was, at a founder's address. It changed nothing.

## Cause
An anchor rewrites the list every 200 ms, and kept only the anchors that had joined. In that run the others joined about 20 ms after the first began to serve.
A server that stops after such a write knows of no other, and [bug 260's check](bug-260-revocation-reaches-only-a-thief.md) relies on that list.

## Fix
An address that is on the list, or in the anchor's `--anchors`, is listed for as long as the cluster's membership has it. A newcomer is still added only once it has joined.

## Test
- `a_founder_stays_on_the_list_until_it_joins_and_a_newcomer_stays_off`
- `a_founder_that_has_not_joined_stays_on_a_folders_list`, with whole anchors.
- `a_founder_that_has_not_joined_is_listed_in_a_folder_that_had_no_list`, with whole anchors.

The test that failed is unchanged.

## Cost
A founder that has never started is on the list until it is removed, so starting afresh waits for it, and says which line to delete. No format has changed.

## Independent check
The cause had been found by reading. The check confirmed it with real processes on a busy machine, by reading the three folders every 10 ms during a founding. With the fix switched off, a list lacked a founder in 10 foundings of 32,
and the test above failed in one run of 32, with the same message. With the fix, neither happened in 32 runs. The two tests with whole anchors fail without it.

The first fix kept only the addresses that were on the list already, so a folder that `init` had not made could still omit a founder. The check showed that with the last test, and added the rule for `--anchors`.

A second check found nothing wrong with that rule, and the last test fails without it. The list never has an address that the membership lacks. With real processes, one of four anchors was removed, and `--anchors` still named it everywhere.
The others were restarted in turn and together, from an old disk and from an empty one with no list, and then started afresh. Their lists were read every 3 ms, and none named the removed anchor again, or any anchor twice.
What a revocation and a gateway do with the list was only read.
