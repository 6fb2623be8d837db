# Bug 691: a key could be named like a row of totals

**Found** before 0.2, and listed as a known issue.

**How it showed.** A key named `all patrons` or `all others` had a row that looked like those in the daily totals. Their figures were never mixed.

**Cause.** The operator's names and the report's own labels share a column. The labels `no model`, `unknown key` and `unknown token` had the same flaw.

**Fix.** Such a name is shown as `named "all patrons"`. Refusing those names would not have helped the keys that already have them.

**Cost.** None.

**Test.** `no_key_can_be_named_so_that_its_row_looks_like_another`
