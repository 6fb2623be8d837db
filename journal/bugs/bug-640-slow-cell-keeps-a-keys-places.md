# Bug 640: a key within its limit is refused beside a slow cell

## How it showed
It was a known issue of version 0.2.

## Cause
A round of leases leaves out a cell that takes over a second to answer, and only that cell can give its places up.

## What was tried
A second series of rounds was built, which waited 15 s for each answer and ran only for keys that had just been refused. With a round trip of 1.2 s, a request that was repeated for 20 s still never got its place, so the change was dropped.
A link's handshake is given up after 1 s, so the directory cannot dial such a cell again. To the directory it is cut off, as in [bug 645](bug-645-lost-cell-keeps-a-keys-places.md).

## Why the key cannot be served
Until the slow cell answers, no other node can tell whether it has just started a stream with the place. To start another without that answer would break `--at-once`, and a request cannot wait for the answer for ever.
So for any timeout there is a cell slow enough to have a key refused, and longer timeouts would only move the threshold. They would also delay the other keys' rounds, and the detection of lost links. A gateway does try the slow cell itself, if that has the model.

## Fix
The refusal stays, but it was a 429 that called the service full, which was untrue and sent the operator to look for capacity. It now has the code `quota_held_elsewhere`, and says that a cell or the directory does not answer, and names `draftmesh cells forget`.

We first made it a 503. Seed 11000015 of the simulation then failed: the loss of one anchor kept the directory from a cell for a moment, and a request got 503, which the promises rule out for that fault. So the status stays 429, as in 0.3.

## Test
`a_key_whose_only_place_is_in_a_slow_cell_is_told_so_until_that_answers_in_time`
