# Bug 916: a leader behind a congested link kept leading (partly open)

## How it showed
An independent check of the core left about 1 Mbit/s on the link into the leader, under 130 streams. Replies paused for up to 10.8 s, and new requests got 503.

## Cause
Any call counted as proof that a voter could reach the leader, and a trickle of calls still came.

## Fix
The leader goes by pings, which wait behind the proposals. If most voters' pings are overdue it hands over. That alone still left pauses of 2.4 to 10.8 s, since a successor's answer crosses the same link. So if none has answered after 0.7 s, the leader falls silent, at most once a minute.

## What is left
The leader is now replaced, and no request was refused in any run. But the longest pause was still 2.3 to 7.3 s over ten faults, against a limit of 5 s, at a load average of about 100.
In the logs the leader took seconds to notice, probably because both followers' pings are seldom late at the same moment. Counting a voter that is late twice in 4 s was built, gave 2.7 to 9.0 s, and was dropped.
Nine later faults gave 1.9 to 5.3 s. `a_leader_behind_a_congested_link_that_loses_packets_is_replaced_within_5_s` shows that the leader notices late, and is expected to fail. No test shows the pause itself. On a simulated link that is only slow, the followers' commits paused for at most 2.5 s.
A link that also loses 1 to 4% of its packets, with TCP's doubling waits, was simulated too and not kept. Its longest pause was 4.8 s, which is still within the limit.

## Test
`a_leader_that_gets_the_others_proposals_only_as_a_trickle_is_replaced`.

## Cost
If every anchor's link is as congested, the leadership moves now and then for no gain.
