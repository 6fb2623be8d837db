# Bug 692: the simulation's seed 11000038 fails (open)

## How it showed
It was a known issue of version 0.2. `scripts/simulate 11000038` reports "chat 22 is of cell 0, and cell 1 answered". It depends on the build: the seed passed on the commit that recorded the issue.

## Cause
Not confirmed. In a run of that seed on that commit, the first cell is ordered to be removed 2.4 s in, shortly before the time of the failure. A cell that is removed while it joins is added again
under the next number, with the streams that it had as a cluster on its own. The checker compares numbers, and not clusters, so it would take one reply for two.

## What was tried
No fix was made. The checker needs to know which numbers one cluster has had, as the simulation's audit of the replicas already does.

## Test
None but the seed, and the bug is open. The seed fails only on some builds, so it cannot have a test that is marked as expected to fail: that test would itself fail on every build on which the seed passes.
