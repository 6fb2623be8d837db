# Bug 981: the Python transports could not send a body whose upload took over 10 s

An independent check of the clients found it, with 120 kB at 64 kbit/s. The stock SDK was served in 16 s, and every attempt of ours timed out.

## Cause
A write returns once the kernel has the body, so the 10 s of silence ran while the body was on its way. Bug 904 had been fixed only in JavaScript.

## Fix
Both languages have one rule: whenever every gateway has failed, the wait for the headers grows by the body's time at 2 kB/s, up to 30 s. After the headers it is 10 s again.

That alone failed with 200 kB. The abandoned attempt's bytes still filled the link's queue, and the next handshake missed its 2 s. So the time to connect grows too, up to 10 s, and a 408 that directly follows an abandoned attempt is retried.

## Cost
At 64 kbit/s, 120 kB take 32 s against the stock SDK's 16 s, and 200 kB take 78 s against 26 s. Giving the time at once would slow every failover of a long chat.

## Test
`our_python_transports_send_such_a_body_too_and_allow_no_longer_silence_after_it`, and the cases with 408 in `scripted_gateways.json`. The longer time to connect was checked only on a shaped link.
