# Bug 152: a reply that ended during a stall of the disks was erased seconds early

## How it showed
An independent check of [bug 74](bug-74-slow-disks-stretch-retention.md) ended a reply in a round that took 3 s, and then had another anchor lead. The reply was erased almost 3 s before its
retention was over, which broke R1 and R8 in [the list](verdicts.md). The same happened under one leader, if a longer stall had come earlier.
With real processes, stalls of up to 2.5 s and `--retention 10s`, three responses of 1,051 were gone within 9 s.

## Cause
The retention clock counts a slow round only afterwards, so a reply that ends during one is dated too early. The leader made up for that by keeping records longer. But the allowance was only in
that leader's memory. It also remembered just the longest stall, and forgot any shorter and later one along with it.

## Fix
The ledger's state records when each length of stall last happened, in tenths of a second, which takes at most 29 entries. Whoever leads takes the allowance from there.

## Test
`a_reply_that_ended_in_a_stall_is_not_erased_early_by_the_next_leader` and `a_reply_that_ended_in_a_stall_is_not_erased_early_once_a_longer_stall_is_forgotten`.
In the same trial with real processes, the earliest of 1,031 responses went after 10.0 s.

## Cost
The state has one more field. The rounding keeps text up to 0.2 s longer after a stall.

## Independent check
An independent check ran 300 seeded orders of stalls of up to 3 s and changes of leader, each with a reply that ended in a stall. None was erased early. The two tests fail without the allowance.
