# Bug 228 (open): a client that waited on a hung gateway is refused until that gateway's exit has been seen

It is left from [bug 195](bug-195-hung-gateway-is-killed.md). No token is wrong.

## How it shows
A gateway is paused or cut off for longer than `--grace`, and then dies where no node sees it: its machine reboots, or no anchor runs there and its successor has not started within about a second.
A client that had waited there repeats its request through another gateway, and gets `stream_cancelled`. If a successor does start, a further repeat within `--grace` gets the whole reply.

## Why it is not fixed
To the anchors, that gateway is only silent, as in [bug 150](bug-150-lost-gateway-leaves-responses-in-progress.md). The repeat looks like that of a client which left a silent gateway long ago, and is owed the error.
Serving both would let any late repeat restart a stream whose gateway is away, which [the API's description](../../docs/api.md) rules out.

An independent check agrees that the two repeats cannot be told apart, so one of two promises must give way. It is a choice that the promise to the client that never left is the one that does.

## What was tried
The other choice was built. Each heartbeat listed the gateways whose locks its anchor could see, and a repeat through another gateway revived any stream whose holder was on no live anchor's list. This bug's test then passed.

But a client that had left long ago then got its reply too, whenever its gateway was silent and had a machine to itself. That takes one fault, and breaks the rule that only a gateway which still has the client
may revive a stream. The client that this bug refuses is told so, and can ask again. So the change was taken out.

## Test
`a_client_that_waited_on_a_hung_gateway_can_resume_when_that_dies_unseen` is expected to fail.
