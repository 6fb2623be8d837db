# Bug 581: any caller could hold a change of vocabulary up, while all requests were refused

## How it showed
An independent tester of the fix of [bug 564](bug-564-new-vocabulary-cuts-the-grace-short.md), which caused it, repeated a finished request every 20 s during a change. After 250 s the change had not completed, and every new request got 429.
A follower that paused for 3 s in every 25 did nearly the same.

## Cause
Every read of a finished reply began the wait for the grace again. And a voter's short absence during that wait [postponed the change](bug-546-hung-voter-has-requests-refused.md), which admitted a request, whose end began the wait again.

## Fix
Reads prolong the wait to three grace periods at most. A change is not postponed while it waits for the grace anyway.

## Test
`a_client_that_keeps_reading_a_finished_reply_holds_a_change_up_only_for_a_time` and `a_voters_short_absence_does_not_begin_the_wait_for_the_grace_again` fail without the fix.

## Cost
With the default `--grace`, requests can be refused for about two and a half minutes after the last reply. A gateway that needs longer to catch up loses the rest, as in [bug 565](bug-565-slow-client-outlasts-a-change.md).
A hung voter now has requests refused for 35 s during a change to another vocabulary, where it was 9 s. An absence that falls just on the end of the grace still begins the wait again.
Slow disks stretch these times. With syncs of 300 ms, the tester saw a change take 165 s that had taken 24 s before the fix of bug 564. That was not mended.
