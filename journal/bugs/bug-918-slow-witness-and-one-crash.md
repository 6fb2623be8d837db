# Bug 918: a slow witness and one crash had most requests refused

## How it showed
An independent check of the core made the witness's syncs take 1.7 s, and killed an anchor. From then on most new requests got 503.

## Cause
The dead anchor kept its vote, so every commit waited for that disk. A request needs several commits, and its gateway gives up after 4 s.

## Fix
If five commits in a row have each waited over 0.8 s for the last voter of the quorum, a voter that has been silent for 10 s loses its vote. The two fast anchors are then a quorum of three. A disk that hangs does not count, since the change could not be committed, and would only keep the witness from restarting.

Longer timeouts were not built: a first token would take several seconds, and an outage would be reported late.

## Test
`a_dead_anchor_loses_its_vote_if_commits_would_otherwise_crawl_at_the_pace_of_the_witness` and `a_witness_whose_disk_hangs_beside_a_dead_anchor_can_still_be_restarted`.

## The first 15 s
Requests were still refused until the anchor had been silent for 10 s and the slow commit that unlocks the voters had ended. Now two slow commits are enough if they have lasted 2.5 s with no break.
The leader then takes the vote of any voter that has not answered it for 2 s. It does not ask the others, since commits crawl whoever else hears that voter.
The tests are `commits_are_prompt_within_10_s_of_the_loss_of_an_anchor_beside_a_slow_witness`, which took 11.0 s in its mildest case before, and `a_dead_anchor_keeps_its_vote_through_one_stall_of_the_witnesss_disk`.

## Cost
Until the anchor returns, a power cut needs the remaining three back. That breaks a promise, and is open as [1109](bug-1109-power-cut-after-a-slow-witness.md).

## What is left
If the leader is the one lost, a slow election counts as the first slow commit. A voter with a slow disk also lets the others campaign first, since a witness that won added a second election and took 10.6 s.
With syncs of 1.7 s, commits are prompt again after 5.5 s, or 8.9 s if the leader was lost. That is five syncs, so syncs of 2 s still take 11 s.
`commits_are_prompt_within_10_s_although_the_witnesss_syncs_take_over_2_s` is expected to fail. The election and the unlocking each need that disk, so no design meets the limit for every speed.
