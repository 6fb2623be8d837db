# Bug 1788: an anchor ignores SIGTERM between two models (open)

**Found by** an independent check of network faults and signals.

**How it shows.** An anchor that gets SIGTERM just after it has stopped serving the old model loads the new one, and serves on. A service manager kills it later, when it may have replies running. The other fault under this number, a removed anchor that was restarted for ever, is fixed.

**Cause.** Nothing awaits the signal once `Anchor::run` has begun to return for another reason. Its handler is still installed, so the signal does not end the process, which then executes itself again. By the code, the restarts after a recovery or a ledger's error do the same.

**The cure to try.** Record the signal in a flag that outlives the runtime. Before a restart, restore the default handlers, and then exit if the flag is set.

**Test.** `an_anchor_that_gets_sigterm_between_two_models_exits`, which is expected to fail. It holds the anchor just before its restart by making a file that it reads into a pipe.
