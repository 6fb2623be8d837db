# Bug 539 (open): a request with several choices can be refused while some of them run

It is what the fix of [bug 525](bug-525-refused-choices-lose-the-repeat.md) leaves, which an independent tester of the clients found. The author of that fix provoked it on real processes.

## How it shows
A request with `n` above 1 gets 429, because the cluster filled up or another request took its key's last place after its first choice had been admitted. The choices that were admitted run for `--grace`, hold
places in the key's quota meanwhile, and are stored. That breaks promises R6 and L5. A repeat gets the whole reply, or 410 once those choices have expired or the model has been changed.

A repeat that is refused again can have those choices run [one after another](bug-571-refused-repeat-starts-its-choices-later.md#fix), each for `--grace`.

## Cause
A gateway opens the choices one by one.

## What was considered
Erasing the admitted choices would give every repeat 410. Admitting all the choices in one decision would cure it, but changes every part of admission, and has not been tried.

## Test
`nothing_runs_for_a_request_whose_last_choice_was_refused` is expected to fail.
