# Bug 2027: a terminal's count falls if its join token was replaced (open)

**Found by** an independent check of the operator's tools.

**How it shows.** A terminal supplies tokens under two join tokens of one name. After a restore or `cells remove`, it is credited with only the larger part.

**Cause.** `monitor/terminals/merge.rs` joins the two rows with `Terminal::following`, which keeps the larger of two inherited counts. That suits only copies of one row.

**Cure to try.** Add the counts of rows whose ids differ.

**Test.** `a_terminal_keeps_what_it_supplied_under_each_join_token_when_its_cell_leaves`, expected to fail.
