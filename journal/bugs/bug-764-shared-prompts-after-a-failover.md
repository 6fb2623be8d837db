# Bug 764: shared prompts did not fit after a failover

## How it showed
An independent check of the core filled the KV cache with pairs of replies that shared long prompts, and killed one anchor. Some replies had no token for over 25 s.

## Cause
Admission discounted a prefix that streams shared on their present anchor. A failover sent the sharers to different survivors, and the discount was lost. A failover also gave no discount for a prefix that the new owner already held.

## Fix
Admission now charges what the streams would need under the worst placement. On S survivors, a chunk that k streams use is stored at most S times, so only k − S of its uses are discounted (`placement/sharers.rs`).
That figure does not depend on where any stream runs, so no failover, drain or move can raise it. A move is now given the discount that it really gets on its new owner.

Two other cures were considered. Giving sharers one standby does not survive a later move. Dropping the discount would risk refusing the benchmark's 400 chats, which reserve up to 790,000 of 800,000 tokens with it.

## Cost
On three anchors, the second stream of a prompt gets no discount, so fewer requests with `n: 2` are admitted. A prefix that runs on all three anchors is charged once less than before. The planner keeps one more map of the running prompts' digests.

## Test
`after_every_round_each_anchors_streams_could_be_placed_without_it` runs seeded mixes of shared prompts, choices, drains and restarts on three to five anchors, and crashes each anchor in a copy of every state.
It failed without the fix, as did `a_failover_does_not_change_what_the_streams_reserve` and `streams_that_share_their_prompts_in_pairs_all_fit_on_the_survivors`.
On real anchors, the case that showed the bug now pauses replies for 1.3 s.
