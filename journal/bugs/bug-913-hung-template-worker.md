# Bug 913: a hung template worker had requests refused

An independent check of the core stopped one anchor's template workers. The requests that were sent there got 503 for some seconds, although other anchors were idle.

## Cause
The anchor said that it was working for the 10 s that it waited. The gateway asks no other meanwhile, in case the request is one that crashes anchors, and gives up after 4 s.

## Fix and cost
Those of [bug 912](bug-912-hung-grammar-worker.md). The worker is given up after 1 s, even while a large request is being written to it, and a new one renders the chat. If that hangs too, the anchor says so, and the gateway asks another.

## Test
`a_hung_worker_at_its_usual_priority_is_given_up_in_a_fraction_of_the_longest_silence` waited 10.1 s without the fix.
It replaces a test of the gateway, whose scripted anchor waited 10 s for a worker, as no real one now does.
On real anchors, the case that showed the bug now has none of its 60 requests refused.
`a_request_is_served_although_its_anchors_template_workers_hang` stops real anchors' template workers, and requires a 200.
