# Bug 646 (open): a request on its way to a cell that is lost gets 503

A request that is on its way to a cell as that cell is lost gets 503, and its stream may run to its end there. It was listed as a known issue of 0.2.

The gateway cannot know whether that cell began the stream, and a second one could give another reply. No fix has been tried since it was listed.

**Test.** `a_request_that_is_on_its_way_to_a_cell_as_that_is_lost_is_served_by_another` is expected to fail. Five of its twelve requests get 503. It does not check the stream that may run on.
