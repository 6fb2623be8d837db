# Bug 989: a repeat of an erased response got 400 if its parent was gone too

An independent check of the clients found it. The manual promises 410, above all to a request with `X-Draftmesh-Reply`.

## Cause
When the conversation could not be built and no response was found, the conversation's error was returned.

## Fix
The answer is 410 if the request has a tag, or the response has a tombstone.

## Cost
One more question to the ledger before such a refusal.

## Test
`a_repeat_of_an_erased_response_says_so_even_if_its_parent_is_gone_too`.
