# Bug 1103: a declined key stays declined, so a later revocation of it is dropped

This bug is open. No cure has been built or tried.

## How it showed
An independent check of the fix for [bug 990](bug-990-recovery-on-a-witness-revives-a-key.md) revoked a key, put the servers back to images, and declined the revocation with `anchors choose --repeat none`.
It then revoked that key again, together with another. A second rollback lost both revocations, and `choose --repeat all` missed them, because the one gateway that knew of them was paused.
When that gateway resumed, it gave 401 to the other key, as it should, but 200 to the first. Without the first revocation, it refused both.

## Cause
`History::declined` records the operator's answer as a set of keys, and never forgets one. So does `Local::declined_revocations`, which stands in for it under version 20 of the ledger.
Nothing says which revocation of a key was declined. So `share_copies`, in the gateway's `router/copies.rs`, drops every later revocation of that key as soon as it is carried.

## The cure to try
Make the answer name a revocation, and not a key. The ledger would give each revocation an id, gateways would keep and report that id, and `DeclineRevocations` would list the ids that the operator was shown.
A gateway would drop only a revocation whose own id is listed. Version 20 and link 14 must keep their bytes, so the id has to travel beside the `Grant`.
A revocation that is made under version 20 would have no id, and needs a rule of its own.

It would not be enough to remove a key from the set when it is revoked again. The rollback that loses the revocation loses the removal too.

## Test
`a_lost_revocation_holds_although_an_earlier_one_of_the_same_key_was_declined`, in `crates/gateway/tests/api/missed_orders.rs`, is expected to fail.
The test beside it declines another key's revocation instead, and passes. No test covers the set that is used under version 20.
