# Bug 1006: new peers that stall in their first chats stay unused for dozens more

This is open. `the_demo_page_races_and_breaks_the_real_cluster` once saw no peer draft in 90 s, on a machine with a load of about 100.

Pausing the demo's 24 peers for seven or eight seconds in all, as its page opens, gives the same sign. The first drafted reply then took 3, 4, 23 and over 28 races. On dcb211c7, before the fixes of bugs 617 and 632, it took 2, 12, 17 and 27. Most peers are listed as "ready, but not needed now" meanwhile.

The cause has not been found, and no fix has been tried. It has no test that fails reliably, and it can fail the demo's test on a very busy machine.
