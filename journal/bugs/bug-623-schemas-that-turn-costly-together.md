# Bug 623: schemas that turned costly together paused their key's other replies

It continues [bug 185](bug-185-new-costly-replies-delay-a-rebuild.md). Beside 60 such replies, a reply with a cheap schema paused for 4.5 s.

## Cause
A call counted as ordinary until it had overrun, after about 0.1 s. Until then it held one of its account's four places for ordinary calls.

## Fix
A call now gives up that place at its second heartbeat, after 5 to 10 ms of CPU time, and goes on in slices with the costly calls.

## Cost
Every worker now waits for the anchor's answer after each 5 ms of CPU time. Compiling a large schema shares the three processors of its account's long calls, where the shortest goes first.

## Test
`a_reply_pauses_for_under_a_second_when_dozens_of_its_keys_others_turn_costly` times real processes, so it runs only with `--run-ignored`.
