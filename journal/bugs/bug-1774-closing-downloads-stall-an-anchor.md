# Bug 1774: download sessions that close together stall an anchor's peers

This bug is open. It was found by an independent check of terminals and downloads.

## How it shows
When 2,400 waiting sessions from different addresses hung up together, joined peers heard nothing for 11 to 23 s. A terminal leaves after 3 s. Replies did not pause.

## Cause
Each session's end forces a review of all branches (`anchor/src/branches.rs`). The review hands the free turn to a session that is about to end too, and to choose it, counts the turns of every branch once for each bid.

## The cure to try
Let a session's end only mark the plan as stale, and count each token's turns once in a review.

## Test
`sessions_that_end_together_cost_one_round_of_turns` is expected to fail. It counts the turns that are given, and measures no time.
