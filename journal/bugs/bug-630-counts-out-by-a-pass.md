# Bug 630: terminals' counts of tokens were lost in a crash, or out by one pass

**Found by** a review of the terminals before the last release.

**How it showed.** Draft tokens that were accepted after their terminal had left were counted for no one. And a busy anchor's crash lowered the counts that the list had shown, by up to ten minutes' worth.

**Cause.** The pool and the list both forgot a connection as soon as it ended. And an anchor kept counts only in memory between the writes of a row, which are ten minutes apart so that the log does not show when a terminal was in use.

**Fix.** The pool and the list both remember a connection for a while.

An anchor now also keeps its unsent counts in one file, which it replaces every second, and before it sends a batch that leaves some behind. The file has no times.
It holds the latest batch, and the rest as the batch that would follow. The next process sends both under the crashed one's id. The ledger already ignores a batch whose number it has passed,
so a stale file, an old disk or a second crash counts nothing twice. A ledger that does not remember that id is sent nothing. No command or message changed, so this works beside 0.2.0.

| other design | why not |
|---|---|
| Commit each count before it is shown | The log would show when each terminal was in use |
| Keep the copy on another anchor | That would survive a lost disk, but not a power cut or a lone anchor's crash. The holder also cannot tell a dead anchor from one that is cut off, and which will go on to send the same counts |

Neither was built.

That left two faults. An anchor that was lost with its disk still lowered the counts that the list had shown. And a pass that was verified but not committed was made again after a failover, and both times counted.
So the list now shows only what the ledger has, and a peer is credited with a token only once the ledger has accepted the append that holds it (`anchor/src/main_loop/uncommitted.rs`). The branches' daily totals use the same credit.

**Cost.** A working terminal's count can stand still for ten minutes while its anchor is busy. Counts that an anchor was saving up never reach the list if its disk is lost, or if it crashes before the ledger has had its first batch.
Each anchor remembers 4,096 departed peers. While terminals supply tokens, it replaces and syncs a file about once a second, with about 70 bytes for each of them. A disk that hangs delays a batch by a second.

**Test.** `a_busy_anchor_that_is_lost_with_its_disk_loses_no_count_that_the_list_has_shown`, and `passes_that_are_made_again_after_a_failover_count_once`, which compares the list with the origins of the tokens that a client got.
`a_busy_anchors_crash_loses_none_of_the_counts_that_it_was_saving_up` kills real anchors. `a_crash_at_any_step_loses_no_written_count_and_no_older_file_counts_a_token_twice` tries generated histories.
`a_token_that_is_accepted_after_its_peer_has_left_is_still_counted` and `tokens_that_a_slow_pass_accepts_after_their_terminal_has_left_are_counted` cover departed peers.
