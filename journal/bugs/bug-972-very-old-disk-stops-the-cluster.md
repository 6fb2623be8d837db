# Bug 972: a very old disk stopped the whole cluster

**Found by** an independent check of the fix of bug 948, before any release had it.

**Cause.** A history keeps 1,024 timelines. A disk from before all of them shares none, so replicas that started beside it took it to have gone on without their writes.

**Fix.** A history that ends before the first remembered timeline counts as behind.

**Cost.** None.

**Test.** `a_disk_from_before_every_remembered_timeline_does_not_stop_the_others`.
