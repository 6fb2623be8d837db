# Bug 916: a leader behind a congested link kept leading

## How it showed
An independent check of the core left about 1 Mbit/s on the link into the leader, under 130 streams. Replies paused for up to 10.8 s, and new requests got 503.

## Cause
Any call counted as proof that a voter could reach the leader, and a trickle of calls still came.

## Fix
The leader goes by pings, which wait behind the proposals. If most voters' pings are overdue it hands over. That alone still left pauses of 2.4 to 10.8 s, since a successor's answer crosses the same link. So if none has answered after 0.7 s, the leader falls silent, at most once a minute.

## Test
`a_leader_that_gets_the_others_proposals_only_as_a_trickle_is_replaced`.

## Cost
If every anchor's link is as congested, the leadership moves now and then for no gain.
