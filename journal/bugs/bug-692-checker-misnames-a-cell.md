# Bug 692: the simulation's seed 11000038 failed

**How it showed.** It was a known issue of version 0.2. On some builds, `scripts/simulate 11000038` reported "chat 22 is of cell 0, and cell 1 answered".

**Cause.** In that seed the first cell is removed while it joins. It is added again under the next number, with the streams that it had as a cluster on its own.
The checker compared cell numbers, so it took one reply for two. The failing build was not run again, so this cause is shown by a history of that shape, and not by the seed.

**Fix.** The simulation records which numbers each cluster has had, as it read them from the replicas. The checker's rules about cells now compare clusters. The audit of the replicas still fails any stream that two clusters hold.

**Cost.** None.

**The seed, run again.** It still removed the first cell while that joined, and added it under a second number. The checker no longer misnamed it, but found that the removal itself was [bug 1082](bug-1082-first-cell-is-removed-with-its-replies.md).

**Test.** `a_cluster_that_is_added_again_is_the_same_cell_under_its_new_number` broke the rule `OneStream` before the fix.
