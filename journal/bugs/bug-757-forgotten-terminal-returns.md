# Bug 757: a forgotten terminal comes back as blocked

**Found by** an independent check of the operator's commands.

**How it showed.** One anchor refused a terminal, another took it, and it was stopped and forgotten. Every gateway then listed it as blocked.

**Cause.** The first anchor kept its entry, since it still expected the terminal to ask again.

**Fix.** An entry with no connection goes if it is older than the sighting that is being forgotten.

**Cost.** None.

**Test.** `a_terminal_is_forgotten_even_by_an_anchor_that_refused_it_shortly_before_its_last_sighting`.
