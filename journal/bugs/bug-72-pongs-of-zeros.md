# Bug 72: pongs of zeros escaped the limit on messages that were not asked for

## How it showed
In an independent check, 3,000 connections sent pongs of eight zero bytes. They used up the rate that all peers share, so honest peers' drafts came late, and a reply took twice as many passes.

## Cause
Between two pings, the value that a pong must echo was zero, which stood for "answered". So a pong of zeros always counted as an answer, and answers are free.

## Fix
A pong is an answer only while a ping awaits one.

## Test
`pongs_that_answer_no_ping_are_read_equally_slowly_whatever_they_hold`

## Independent check
The fix was read. Only one pong for each ping is free, and every other pong or ping counts against the limit.
With the fix switched off, the test failed.
