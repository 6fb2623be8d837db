# Bug 640: a key within its limit is refused beside a slow cell (open)

## How it showed
It was a known issue of version 0.2.

## Cause
A round of leases leaves out a cell that takes over a second to answer, and only that cell can give its places up.

## What was tried
A second series of rounds was built, which waited 15 s for each answer and ran only for keys that had just been refused. With a round trip of 1.2 s, a request that was repeated for 20 s still never got its place, so the change was dropped.
A link's handshake is given up after 1 s, so the directory cannot dial such a cell again. To the directory it is cut off, as in [bug 645](bug-645-lost-cell-keeps-a-keys-places.md).

Longer timeouts would only move the threshold. A place can move only on the word of the cell that has it, and a request cannot wait for that word for ever. A gateway does try the slow cell itself, if that has the model.

## Test
`a_keys_only_place_moves_from_a_cell_that_is_slow_to_answer_the_directory` is expected to fail.
