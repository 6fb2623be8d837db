# Bug 144: a restored pilot served from its old image although the others could reach it

## How it showed
In simulated time, a grown pilot's first server was restored from an image of its time alone, while the other two ran on a sound network. It served from the image for a moment before it gave way.
So did that server after its data folder was emptied, which is how an operator ends [its split](bug-137-restored-pilot-gives-up-its-commits.md). One request in that moment would have split the ledger again.

## Cause
A lone anchor elected itself at once, and first looked at its callers 0.2 s later.

## Fix
A lone anchor that can grow listens for 0.9 s before it starts Raft. A leader calls its members far more often, and so does a voter that is starting.

## Test
`a_restored_first_anchor_that_the_others_can_reach_never_serves_from_its_image`. With real processes and requests to all three gateways, no stored response got 404 while the server came back.

## Cost
A pilot takes 0.9 s longer to start. If the others' calls take longer than that to arrive, the server counts as cut off, which is bug 137.

## Independent check
Three tests fail without the fix. In 36 seeds, with clusters of two and three, the server had been silent for up to 20 s, and sometimes another had restarted meanwhile. It never served from its image.
With real processes and clients on all three gateways, none got 404 if the others were running, or started from 2 s before it to 0.5 s after it. Before the fix some did. If they started 1 s after it or later, it could serve, which is bug 137.
