# Bug 571: a repeat that had been refused started its choices long afterwards

## How it showed
An independent tester of the fix of [bug 525](bug-525-refused-choices-lose-the-repeat.md), which caused it, repeated six requests that had been admitted in part, while their key's quota was full. Each got 429.
When the key later cancelled all its streams, those choices started with no client, and its new requests got 429 for three grace periods.

## Cause
A repeat asks for the revival of the choices that were admitted. They waited for places in the quota, and nothing withdrew them when the request was refused.

## Fix
A choice no longer awaits revival if its completion is still partial 5 s after it was asked for. A later repeat revives it as before.
If places come free within those 5 s, it still runs for the grace. That begins the 5 s again for the other choices, so they can run one after another. A second tester saw a key's last place taken for seven grace periods by a request with eight choices. That is part of [bug 539](bug-539-refused-request-keeps-its-first-choices.md).

## Test
`a_repeat_that_was_refused_does_not_start_its_choices_long_afterwards` fails without the fix.
