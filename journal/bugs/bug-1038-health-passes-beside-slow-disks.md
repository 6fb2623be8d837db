# Bug 1038: `/health?for=new` passed while slow disks had requests refused

## How it showed
An independent check of the core killed one anchor, and made the leader's syncs take 2 s. Then 33 of 40 short requests got 503, each just after `/health?for=new` had given 200.

## Cause
The check asked only whether an anchor served and had room. A request also needs its commits to end before its gateway gives up, after 4 s.

## Fix
An anchor reports that it can take no new request while its last two heartbeats have each taken over 1.3 s to commit.

## Cost
The check may fail while some requests would still be served. A gateway of several cells tries such a cell last.

## What is left
The check passes until two slow heartbeats have been committed. On real processes, with syncs of 2 s, 7 of 40 requests were still refused after a check had passed. With syncs of 1.4 s none was, against 26 before.
With syncs of 1 s, a few requests in a hundred time out, and the check need not fail.

## Test
`an_anchor_says_that_it_takes_no_request_only_while_commits_are_too_slow_for_one`.
`an_anchor_says_that_it_takes_no_request_within_3_s_of_its_commits_becoming_too_slow` is expected to fail.
