# Bug 729: both transports joined the start of one response to the rest of another

An independent check of the clients found it. A client slept in mid-response until its key was forgotten, and the model was changed meanwhile.

## Cause
A response's events have no `id`, so its resume was a plain repeat, which may start a stream. The transports skipped as many events as they had seen, and compared nothing.
A resume with `Last-Event-ID` had the same gap, if something else had used the forgotten key again.

## Fix
Every answer about a stream has the header `X-Draftmesh-Reply`, a digest of when the stream began, its model, its seed and its prompt's length. A request that sends it back may start nothing, and one layer
for all paths gives 410 if the answer has another tag (`gateway/src/http/reply_tag.rs`). Both transports send it. An independent check found that a tag with no key still started a stream, so that now gets 400.

Comparing the skipped events in the transports would have needed no change to the gateway. But the resume would still have started a stream that no one wanted.

## Cost
Users must copy the transports again to get the fix.

## Tests
`a_request_with_a_replys_tag_gets_that_reply_or_none`, for all four APIs, and the case "a resume sends the tag of its first answer" in `scripted_gateways.json`.
