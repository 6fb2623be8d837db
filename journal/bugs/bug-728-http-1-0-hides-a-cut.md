# Bug 728: a cut stream by HTTP/1.0 looked whole behind a relay

The manual warned of it, and an independent check showed it on real processes: the body ended with no error after about 10 of 1,000 events.

## Cause
By HTTP/1.0 a body ends with its connection. The gateway marked a cut by a TCP reset, which a relay turns into an ordinary close.

## Fix
Every stream by HTTP/1.0 is refused before it starts, with the setting that nginx needs. The code that reset connections is gone.
The tests that streamed by HTTP/1.0, through nginx or by hand, now use HTTP/1.1, and assert what they did.

## Cost
An operator who left out `proxy_http_version 1.1;`, which the manual already asked for, must now add it.

## Tests
`a_stream_by_http_1_0_is_refused_before_it_starts` and `a_stream_through_nginx_is_refused_by_default_with_the_setting_that_it_needs`.
