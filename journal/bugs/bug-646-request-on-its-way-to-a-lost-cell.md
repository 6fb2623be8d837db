# Bug 646: a request on its way to a cell that was lost got 503

## How it showed
It was a known issue of version 0.2.

## Cause
The gateway cannot know whether that cell began the stream, so it told the client to try again.

## Fix
A request with no `Idempotency-Key` is started once more in another cell, under a second id. Its client has seen nothing of the first, and would have done the same. A cell in which an anchor still waits for a quorum does not count as lost, or a request that crashes anchors would be taken to a second cell.

Two things cannot change. A keyed request must still get 503, since a cell that is only cut off may be giving its reply to a repeat. And such a cell runs an unkeyed stream to its end, since no cancellation can reach it.

**Responses are still open.** They were started again too, but an independent check found that deleting one then left its first attempt's text in the cell that returned. That is worse than a 503, so it was undone.

## Cost
The request waits 4 s first.

## Test
`a_request_that_is_on_its_way_to_a_cell_as_that_is_lost_is_served_by_another`. `a_response_that_is_on_its_way_to_a_cell_as_that_is_lost_is_served_by_another` is expected to fail.
