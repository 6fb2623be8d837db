# Bug 110: a response that was read as cancelled went on

This is open. It came with the fix for [bug 8](bug-08-paused-gateway-loses-replies.md), and no token is wrong or lost.

## How it showed
An independent check paused a gateway for longer than `--grace`, while it streamed a stored response. Another gateway then gave that response
as `cancelled`, and its events ended with number 613, `response.incomplete`. When the first gateway woke, the response grew to 1,800 tokens, and
event 613 became a piece of text. A cancelled reply is promised not to change, and an event to keep its number. A cancel or an erasure during the pause did hold.

## Cause
A stream that has been abandoned is described as ended, although the gateway whose client stayed can still revive it.

## What was tried
Nothing yet. A read could make the cancellation final before it reports it, but the client that stayed would then lose its reply, as [bug 82](bug-82-repeat-after-a-revival.md) notes.
A cure for both needs the ledger to know why no gateway follows the stream. If the last gateway said that its client had left, the end can be final. If it only fell silent, a read
can say that the response is still in progress.

## Test
`a_stream_that_has_been_read_as_ended_never_goes_on` is expected to fail.
