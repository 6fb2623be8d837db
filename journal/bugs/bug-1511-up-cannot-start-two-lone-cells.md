# Bug 1511: `up` cannot start two cells of one anchor each (open)

**Found by** an earlier check, whose circumstances were not recorded.

**How it shows.** `up --cells 2 --anchors 1` fails with "that lone anchor cannot be told from cell-0".

**Cause.** Lone anchors share one cluster id unless their secrets folder gives them another. `up` gives them none, so the directory sees the second cell as the first.

**The cure to try.** Have `up` give each new lone cell an id, as `secrets copy --no-standby` does.

**Test.** `each_of_two_cells_may_have_a_single_anchor`, which is expected to fail.
