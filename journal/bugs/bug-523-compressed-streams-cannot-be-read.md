# Bug 523: the Python transports could read no stream behind a proxy that compresses

## How it showed
An independent tester of the clients found it. Behind nginx with `gzip on; gzip_types *;`, and with no fault, a stream gave no text, and
failed after 25 s. The SDK alone read it rightly.

## Cause
The transports looked for events in the bytes as they had been sent. They found no last event, and took each end of the body for a break.

## Fix
They decode the body first. In both languages, a request for a stream also asks for no compression, since a proxy that compresses may hold
events and keep-alives back.

## Test
Two cases of `the_transports_end_only_at_a_last_event_and_give_up_only_after_failing_throughout`,
such as "a stream that is compressed all the same is read and resumed", failed before the fix. The tester's case now gives the right text.

## Cost
None, except that a proxy no longer compresses a stream for the JavaScript transport outside a browser.

## Independent check
An independent tester ran the first case again, and the text was right.
