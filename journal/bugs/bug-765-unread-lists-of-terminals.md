# Bug 765: unread lists of terminals took a gateway to 1.9 GiB

An independent check of the gateway's guards found it, with 10,000 terminals and 700 clients that stopped reading. The gateway then refused everyone, while `/health?for=new` gave 200.

## Cause
Each handler had to reserve memory for its own answer, and this one did not.

## Fix
The server charges every answer's length to its caller, less what the handler has reserved, and gives 429 if there is no room (`gateway/src/server.rs`). So no handler can forget.
`/health?for=new` fails while the gateway has no memory for a new request. It costs one more lock for each answer.

## Tests
`an_answer_that_its_handler_did_not_pay_for_is_charged_until_it_has_been_read` and `a_gateway_with_no_memory_left_fails_the_check_for_new_requests`.
