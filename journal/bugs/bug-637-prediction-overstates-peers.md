# Bug 637 (open): `predict` overstates what peers gain under load

`draftmesh predict` overstates what peers gain under load. It gave 1.16 times for a 360M at 32 streams, where real peers gave 0.91. It was listed as a known issue of 0.2.

[A prediction](../predicting.md) rehearses passes that were timed alone, so it leaves out whatever serving real peers costs an anchor. No fix has been tried since it was listed.

**Test.** There is none. Showing it takes a real model and dozens of real peers on other machines. A comparison with a recorded figure would not test the system.
