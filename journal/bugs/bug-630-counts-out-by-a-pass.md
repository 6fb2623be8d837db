# Bug 630: terminals' counts of tokens can be out by one pass

**Found by** a review of the terminals before the last release.

**How it showed.** Draft tokens that were accepted after their terminal had left were counted for no one.

**Cause.** The pool and the list both forgot a connection as soon as it ended.

**Fix.** Both remember it for a while. **The case of an anchor's failure is open:** counts are not committed with the tokens, so a crash loses those that were not saved, and a pass that is made again after a failover is counted twice. Exact counts would need the ledger to record each token's peer, which it must not know.

Two cures were rejected without being built. A list of only the saved counts would keep no more of them, and a working terminal's count would stand still for ten minutes.
Saving each count before it is shown would write every working terminal's row every few seconds while a dashboard is open. The log would then show when each was in use, which the list promises not to keep.

**Cost.** Each anchor remembers 4,096 departed peers.

**Test.** `a_token_that_is_accepted_after_its_peer_has_left_is_still_counted` and `tokens_that_a_slow_pass_accepts_after_their_terminal_has_left_are_counted`. `a_busy_anchors_crash_loses_no_count_that_the_list_has_shown` is expected to fail.
