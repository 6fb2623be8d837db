# Bug 253: an unstreamed reply can take over 90 s (open)

## How it showed
In [two checks](../check-after-the-fixes.md#a-fourth-check), unstreamed replies of over 5,000 tokens took from 91 to 148 s. Four others took up to 122 s, because their own gateways were paused or cut off for 36 or 65 s.
All of them finished. But [A15](verdicts.md) counts any unstreamed reply of over 90 s as a breach, and makes no exception for its length. Its client has no token until the end, and may give up.

## Cause
A request may ask for as many tokens as the context holds, and that is more than an anchor can make in 90 s. A client that does not stream is sent nothing until all of them are there.

A pass takes 22 ms at the reference cost, and a private stream with no drafts gets one token from each. So 8,000 tokens take 176 s on an idle cluster.

## What was tried
Nothing was built, since each way to keep the limit breaks another promise.

- Ending the reply at 90 s gives other text than the oracle's.
- Refusing a request that might run so long gives an error to a valid request. That would include every one with no `max_tokens`, though nearly all of those end early.
- Sending the body piece by piece does not make the reply end sooner, and a client reads it only when it is whole.
- A gateway that is paused can send nothing in any case.

A client that wants a long reply can stream it or make it a background response, and then waits no longer than the gaps between tokens.

## Test
`the_longest_replies_end_within_90_s` is expected to fail. It runs one reply of 8,000 tokens on three anchors with no fault, in simulated time.
