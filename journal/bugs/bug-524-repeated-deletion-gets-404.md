# Bug 524: a deletion that a transport repeated got 404 although it had succeeded

## How it showed
An independent tester of the clients found it. If the connection broke just before the answer to `responses.delete()`, the application got
`NotFoundError`. The response had been erased, as it had asked.

## Cause
The transports repeat every request. The first attempt had erased the response, so the second found none.

## Fix
If an earlier attempt at a `DELETE` may have reached a gateway, the transports turn `response_not_found` into the answer of a deletion that
succeeded. An attempt that could not connect does not count.

## Test
Two cases of `the_transports_end_only_at_a_last_event_and_give_up_only_after_failing_throughout`,
such as "a deletion whose answer was lost succeeds", failed before the fix in both languages. Three more check that other requests keep their 404.
The tester's case now reports every deletion as done.

## Cost
A deletion of a response that never existed, or that is another key's, also reports success if its first attempt broke off. The transport cannot tell the two apart.
An independent tester saw that a proxy's 502 counts as such a break too, even if no gateway got the attempt.
