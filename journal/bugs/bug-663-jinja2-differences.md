# Bug 663: some templates rendered otherwise than in Jinja2

**Found by** [a comparison with Jinja2](../jinja2.md).

**How it showed.** Eight constructs gave other text with no error, and `%` on a string failed.

**Cause.** They are in the language itself, where minijinja has no hook.

**Fix.** `python/rewriting.rs` edits the source by its syntax tree. That corrects `~` with floats, the escapes in literals, `+` beside a filter that marks a string safe, the truth of an empty `select`, a dictionary's method that is not called, and `%` on a literal. `\N` is an error. Each of the 220 templates that the package `trl` ships gave the same results before and after, for a plain chat and one with tools.

**Cost, and what is left.** It uses minijinja's unstable interface. Still open: `loop.revindex` over a string, and `+` on a safe string that is in a variable, give other text. `%` on a variable, `varargs`, `cycler` with several arguments, `is callable` and `pprint` fail with an error. A few constructs succeed where Jinja2 fails.

**Test.** 21 more recorded cases in `methods_filters_and_line_ends_give_what_they_do_in_jinja2`. `what_is_added_to_a_safe_variable_is_escaped` is expected to fail.
