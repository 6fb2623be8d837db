# Bug 580: a new vocabulary erased the replies of a gateway that fell silent while it was behind

## How it showed
An independent tester of the fix of [bug 564](bug-564-new-vocabulary-cuts-the-grace-short.md) put a gateway on a link of 1 Mbit/s, so that it was behind when its replies finished. It was then paused or cut off for 45 s. In four runs of four, most of its clients got `stream_erased`, although they had never left.

## Cause
The ledger stopped awaiting a gateway once it had been heard for 2 s, even while finished replies were still being fetched.

## Fix
While any finished reply is being fetched, the gateways that are awaited stay so. That lasts for up to a minute after a gateway's last reply has finished, because of [bug 581](bug-581-reads-hold-a-change-up.md).
A gateway that falls silent later than that is left to [bug 565](bug-565-slow-client-outlasts-a-change.md).

## Test
`a_change_waits_for_a_gateway_that_falls_silent_while_it_is_fetching` fails without the fix.

## Independent check
With real processes, every reply came whole in five runs of the first case, and in three runs of random faults. In bug 581's cases the change completed after 34 to 164 s. The check found bugs 587 and 588.
It also saw that a gateway on a link of 256 kbit/s, with six replies that carry log probabilities, keeps losing its links and hardly advances. That was not followed up.
