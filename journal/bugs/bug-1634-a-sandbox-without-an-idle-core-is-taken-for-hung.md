# Bug 1634: a sandbox that gets no idle core is taken for hung (open)

**Found by** an independent check of the tests' history.

**How it shows.** On a crowded machine a costly call in the sandbox fails, although nothing is wrong with it. The sandbox's tests were given spare cores, which only hid this.

**Cause.** Such a call runs only on idle cores, and its heartbeats follow its processor time. So one that waits for a core is as silent as one that has stopped. The same wait makes a schema's trial miss its deadline in [bug 1108](bug-1108-the-test-of-costly-schemas-needs-spare-cores.md).

**Cure to try.** Give a silent worker some time on a core before judging it.

**Test.** `a_costly_call_that_waits_for_an_idle_core_is_not_taken_for_a_hang`, expected to fail.
