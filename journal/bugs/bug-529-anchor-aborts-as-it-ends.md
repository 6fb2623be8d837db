# Bug 529: an anchor that was ending under load could panic

## How it showed
An independent tester of the core filled the anchors' disks under load. In 3 of about 25 exits the anchor aborted, and never logged that its disk had failed.
The same could have turned a restart in place, or a removed anchor's exit, into a crash. That was not seen.

## Cause
As the runtime ends, it cancels its tasks in no particular order. A link to a gateway that was still running took the cancellation of one of its requests for a panic.

## Fix
The link now waits for its own cancellation.

## Test
`a_link_does_not_panic_when_the_runtime_ends_its_requests_first` ends a runtime under a request, and fails if that is taken for a panic. It tests the link's wait by itself, since the race cannot be forced in a whole anchor.

## Independent check
With real processes under load and failing disks, 12 of 114 exits aborted without the fix, and none of 112 with it.
