# Bug 2163: a new request can get 410 in a service of several cells

It is open. The simulation found it, once changes to the scheduler had moved its timing. Those changes did not touch the gateway or the directory, so the fault is probably older.

**How it shows.** With seed 11000014, a first request from the chat page gets `stream_erased` after 4.5 s, before any fault. No token is wrong. The gateway logged a 410 at that moment which took no time, so it may have answered without asking an anchor.

    scripts/simulate 11000014 --log info

**Cause.** It has not been traced. The seed passed at 9f8458f1, and other changes to timing may hide it again, so replay it at the commit that added this file.

**Test.** `no_new_request_gets_410_across_cells` runs that seed, and is expected to fail by that one request. Any further violation fails it in earnest. `every_promise_holds_across_cells` judges its other 23 seeds, and must take this one back when the bug is fixed.
