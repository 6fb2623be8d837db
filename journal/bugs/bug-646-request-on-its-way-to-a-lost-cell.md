# Bug 646: a request on its way to a cell that was lost got 503

## How it showed
It was a known issue of version 0.2.

## Cause
The gateway cannot know whether that cell began the stream, so it told the client to try again.

## Fix
A request with no `Idempotency-Key` is started once more in another cell, under a second id. Its client has seen nothing of the first, and would have done the same. A cell in which an anchor still waits for a quorum does not count as lost, or a request that crashes anchors would be taken to a second cell.

Two things cannot change. A keyed request must still get 503, since a cell that is only cut off may be giving its reply to a repeat. And such a cell runs an unkeyed stream to its end, since no cancellation can reach it. It did so in version 0.2 too, while its client got 503 and tried again.

A first fix for responses was undone, since an independent check found that deleting one left its first attempt's text in the cell that returned. The id of a second attempt now says which cell had the first, so any gateway erases both.
Adding digits for that would have made gateways of version 0.2 answer 404, so it takes 32 of the id's 128 random bits.

## Cost
The request waits 4 s first. Deleting such a response erases it at once, but gives 503 until its first cell has returned or is forgotten.

## Beside a gateway of version 0.2
Such a gateway erased only the second attempt, and reported the response as deleted. [Release 0.2 is now refused](../shutting-out-0.2.md), so it can no longer reach a cell. While it had to be served, no cure was found that did not bring back an older fault:

| option | why not |
|---|---|
| Start no second attempt at a response while any gateway runs 0.2. | A gateway cannot know that. One of that release may be out of its reach, or be started later by a rollback. Never starting one brings the 503 back. |
| Give the second attempt an id that 0.2 cannot read. | Its gateways would answer 404 for a response that exists. |
| Have the second cell refuse such a gateway's erasure. | That cell may run 0.2 too, and it sees only a hash of the id. The response could then not be deleted through that gateway at all. |
| Have the first gateway erase the abandoned attempt when its cell returns. | A gateway keeps no durable state, so its restart would leave the same case. |

## Test
`a_request_that_is_on_its_way_to_a_cell_as_that_is_lost_is_served_by_another`, `a_response_that_is_on_its_way_to_a_cell_as_that_is_lost_is_served_by_another` and `deleting_a_response_that_was_started_again_erases_its_first_attempt_too`.

`the_last_release_is_linked_to_and_the_one_before_it_is_refused` covers the refusal of the old gateway.
