# Bug 1772: bad peers slow the slowest replies of a few clients

This bug is open. It was found by an independent check of the service's limits.

## How it shows
Of 98 rehearsals with few clients, half of them private, seven had a p99 of TPOT that was 1.21 to 1.43 times that with no peers. Promise 4 allows 1.2. The median was never over 1.1 times.

## Cause
It has not been traced. Those clients ask again as each reply ends, so the two runs get their prompts at different times, and the p99 of 200 short replies rests on two or three of them.

## The cure to try
First replay the case with `run_with_arrivals_of`, to learn how much is due to the times of arrival. Then see what shared the passes of the slowest replies.

## Test
`peers_that_abuse_their_trust_keep_promise_4_among_a_few_clients_of_whom_half_are_private` is expected to fail. It is the worst of the seven, with 24 `debtor` peers and 12 clients.
