# Bug 973: a later disk that had been given up could be elected, or stop the chosen ones

**Found by** an independent check of the fix of bug 948. A witness was off while a rollback was accepted, and returned while no anchor served.

**Cause.** A replica heeded an acceptance only from one that served, and otherwise took part.

**Fix.** It waits if any other has such an acceptance. It still deletes its copy only once that one serves.

**Cost.** None.

**Test.** `a_later_disk_that_was_given_up_does_not_stop_the_chosen_ones_when_all_restart`.
