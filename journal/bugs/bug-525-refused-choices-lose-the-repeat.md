# Bug 525: the repeat of a refused request with several choices got 200, and was then cancelled

## How it showed
An independent tester of the clients found it, with no fault. A key with `--at-once 3` had one stream running, and sent `n: 3` with an `Idempotency-Key`. It got 429.
For the next 30 s the refused request held two of the key's three places. Its repeat after 40 s got 200, 10,841 of 24,000 tokens, and then `stream_cancelled`.

## Cause
A gateway opens the choices one by one. When a later one was refused, the earlier ones ran for the grace with no reader and were then cancelled for good, as if their client had left.
The repeat found them, and started the missing choice beside them.

## Fix
Each choice now tells the ledger how many its completion has.
- The first is admitted only if the key's quota has places for all. So the tester's request starts nothing.
- A later choice can still be refused, if the cluster is full or another request takes its place. The others are then abandoned after the grace but are not cancelled, and a repeat revives them.
  No client can have seen them. Their revival waits for places in the key's quota, and their storage may be given up meanwhile, like that of finished streams.

Erasing the choices would have given the repeat 410. Forgetting them with no tombstone could take them from a copy of the request that another gateway was about to accept.

## What remains
Admitting all the choices in one decision would be cleaner, but changes every part of admission. Without it, after a later choice has been refused:
- the earlier ones hold their places for `--grace`;
- a repeat gets 410 once they have expired, or if the model has been changed before they could finish.

That is [bug 539](bug-539-refused-request-keeps-its-first-choices.md).

## Test
`no_choice_starts_unless_the_quota_has_places_for_all` and `a_late_repeat_of_a_refused_request_runs_every_choice` fail without the fix, as do four of the tests beside them.

## Cost
One more byte in each request, on the link and in the ledger. A request with more choices than its key's `--at-once` always gets 429, where repeats could get it through if its first choices were short.

## Independent check
With real processes, the first case got all its tokens. So did 403 late repeats after races for a quota, where 60 of 436 had been cancelled before the fix, and 1,151 replies under 33 kills and pauses. The check found bug 571.
