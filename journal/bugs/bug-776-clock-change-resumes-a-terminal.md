# Bug 776: a terminal starts work beside a patron when its clock is set

**Found by** an independent check of the terminals.

**How it showed.** It joined again 3 s after a key press, with `--idle-after 5m`.

**Cause.** Idleness was the distance between the date and a file's time.

**Fix.** Any change of the file's time counts as input, and the wait runs on the monotonic clock. A watcher that may read no device now keeps the peer paused and logs why, where it used to report no input.

**Cost.** Time for which a Linux machine sleeps no longer counts as idle.

**Test.** `input_pauses_a_peer_for_the_whole_time_however_the_date_is_set`. The end-to-end test used to end the pause by backdating the file. It now waits for a short `--idle-after`, and checks that all of it passed.
