# Bug 759: a witness handed every election to an anchor that could not win

## How it showed
An independent check of replication cut one anchor off from the other two, but not from the witness. The term rose by two a second, and nothing was served.

## Cause
The witness chose its successor by its log alone, remembered no failure, and took no proposals meanwhile.

## Fix
A candidate must first say that it and a quorum can call one another, and one that still fails is passed over for longer each time. While no anchor can take over, one places the streams as the witness's deputy. [The design](../voters-and-handovers.md) has the rest.

## Test
`a_witness_does_not_hand_over_to_an_anchor_that_reaches_no_other` and `a_connected_quorum_serves_through_random_cuts_restarts_and_distances`.

## Cost
A handover takes two more round trips. In the simulation this fault pauses commits for 0.7 s.
