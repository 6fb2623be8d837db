# Bug 342: one key's late repeats could get another account's client a 503

The fix of [bug 315](bug-315-late-reads-of-many-streams.md) caused this. An independent check found it. No token was wrong or lost.

## How it showed
With whole anchors, one account sent 2,048 repeats of its abandoned stream. Another account's request for its own abandoned stream was then refused as unavailable.
A client that has waited through a pause of its gateway needs that answer to have its stream revived, and gets 503 if the refusals last for 4 s.

With real processes, one key kept up to 4,000 repeats of a chat completion open, and about two in five of them got 503. Another key's six late repeats took up to 2.7 s, but none got 503,
since its gateway asked again until a place was free.

## Cause
All accounts shared the 1,024 places in which requests wait for the report of an exit. A gateway lets an account have only 16 reads of responses at the ledger, but that limit does not cover repeats of chat completions.

## Fix
An account gets a place only while it has fewer than are free. One account can take 512, a second 256 more, and it takes eleven to fill them all. Patrons count as one account.

## Test
`one_accounts_late_repeats_do_not_keep_another_from_its_answer`, with whole anchors, fails without the fix. In the run with real processes, the other key's repeats then took up to 2.3 s, on a very busy machine.

## Cost
An account's own late repeats are refused for the moment once 512 of them wait at an anchor, where it used to take 1,024. No format has changed.

## Independent check
Reading found nothing. The places cannot be overdrawn, a request that is dropped gives its place back, and an account that waits for none is refused only when all are taken.

A second check added `each_account_can_take_half_of_the_free_places_and_gives_them_back` to the ledger, which confirms the shares given above. With the fix switched off it fails, since the first account takes all 1,024 places.
Neither check ran the test with whole anchors, or real processes.
