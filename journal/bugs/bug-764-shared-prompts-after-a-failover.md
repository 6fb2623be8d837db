# Bug 764 (open): shared prompts do not fit after a failover

When the KV cache is full of replies that share prompts, one anchor's crash can leave some with no token until others end.

An independent check of the core saw pauses of over 25 s. Admission discounts a prefix that streams share on one anchor. Standbys are chosen only to even out copies, so the sharers go to different survivors and the discount is lost. No fix has been tried since it was found.

**Test.** `streams_that_share_their_prompts_in_pairs_all_fit_on_the_survivors` is expected to fail.
