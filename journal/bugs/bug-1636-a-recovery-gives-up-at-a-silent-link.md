# Bug 1636: a recovery gives up at a silent link (open)

**Found by** an independent check of the tests' history.

**How it shows.** On a crowded machine `anchors recover` found a link silent and stopped, so the directory stayed down.

**Cause.** Only the order itself is repeated until `--wait`. The plan, and the readings before the order, each try once. Which of them failed in that run is not known.

**Cure to try.** Repeat those steps until `--wait` too. `plan_recovery` will then need that time, and its test must pass it.

**Test.** `a_recovery_is_planned_although_its_first_links_are_silent`, expected to fail.
