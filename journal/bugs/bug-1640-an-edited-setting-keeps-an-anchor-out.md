# Bug 1640: an anchor that restarts just after a setting is edited exits (open)

**Found by** an independent reading of the manual and the journal.

**How it shows.** To change `chat-template`, the operator edits it on every server and then runs `draftmesh model`. An anchor that restarts between the two exits at every start, until the edit is undone.

**Cause.** An anchor saves the settings that it runs with only when a new model is tried. Before that it loads the edited ones, which give another fingerprint.

**The cure to try.** Save the settings whenever an anchor has joined with them. Start with those, and warn that the edit awaits `draftmesh model`, as an anchor already does after a trial.

**Test.** `an_anchor_that_restarts_between_the_edit_of_a_setting_and_its_change_serves_on`, which is expected to fail.
