# Bug 54: one pause made an anchor starve later prompts

## How it showed
An anchor was stopped for 20 s during the largest pass that it had run. Long after it was back, accepted requests still had no token after 45 s.

## Cause
The cost model believes a pass that is larger than any before, however long it took, so it learnt the pause as the cost of prefill. Accounts were charged at that
cost, in seconds. The estimate then recovered, but their debts stayed.

## Fix
The pass loop reads the clock every 100 ms during a pass. A pass in which the process stood still for half a second is not learnt from. Nor is a single pass that
was [overdue](bug-57-hung-model-pauses-replies.md).

An estimate can be wrong for other reasons too. So whenever it changes, every debt and deadline is scaled with it, as if they were kept in tokens.

## Test
`a_pass_in_which_the_anchor_was_paused_is_not_learned_as_a_cost`, `a_debt_that_a_wrong_cost_has_caused_shrinks_as_the_cost_is_corrected` and
`a_pause_of_the_process_disturbs_a_pass_and_is_not_held_against_the_model`.

## Independent check
The check found two ways in which a pause was still learnt as a cost, and both are fixed.
- A pause in the largest draft pass so far stopped the anchor's own drafts: it drafted 6 tokens instead of 5,514 (`a_pause_of_the_anchor_in_a_draft_pass_does_not_stop_its_drafting`).
- The clock was first read only after the pass loop had sent the peers their jobs, so a pause before that went unnoticed (`a_pause_after_work_has_begun_and_before_it_is_awaited_disturbs_it_too`).

The time of a copy of KV blocks goes only into a metric.
