# Bug 913 (open): a hung template worker has requests refused

If an anchor's template workers hang, the requests that are sent to it get 503 for some seconds, although other anchors are idle.

An independent check of the core found it. The anchor says that it is working for the 10 s that it waits. The gateway asks no other meanwhile, in case the request is one that crashes anchors, and gives up after 4 s. No fix has been tried since it was found.

**Test.** `a_request_is_served_although_the_first_anchor_asked_waits_for_a_hung_worker` is expected to fail. Its anchors are scripted, so a fix in the anchor would need another test.
