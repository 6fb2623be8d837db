# Bug 1038: `/health?for=new` passed while slow disks had requests refused

## How it showed
An independent check of the core killed one anchor, and made the leader's syncs take 2 s. Then 33 of 40 short requests got 503, each just after `/health?for=new` had given 200.

## Cause
The check asked only whether an anchor served and had room. A request also needs its commits to end before its gateway gives up, after 4 s.

## Fix
An anchor reports that it can take no new request from the moment that a heartbeat has waited 1.3 s for its commit, until one is committed in less.

The first fix waited for two slow heartbeats to end, so as to ignore a single stall. On real processes, with syncs of 2 s, 7 of 40 requests were then still refused after a check had passed.
That wait was needless: after a stall the next heartbeat is sent at once, and its prompt commit withdraws the report.

## Cost
The check may fail while some requests would still be served, as in one stall of over 1.3 s. A gateway of several cells tries such a cell last.

In the first 1.3 s after the disks become slow, no anchor can know of it. That is within the 3 s that `/health` may take to notice an outage.

## Test
`an_anchor_says_that_it_takes_no_request_only_while_commits_are_too_slow_for_one`, `an_anchor_says_that_it_takes_no_request_within_3_s_of_its_commits_becoming_too_slow` and
`an_anchor_offers_to_take_requests_again_as_soon_as_one_stall_of_the_disks_is_over`.
