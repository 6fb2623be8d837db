# Bug 663: some templates rendered otherwise than in Jinja2

**Found by** [a comparison with Jinja2](../jinja2.md).

**How it showed.** Eight constructs gave other text with no error, and `%` on a string failed.

**Cause.** They are in the language itself, where minijinja has no hook.

**Fix.** `python/rewriting.rs` edits the source by its syntax tree. That corrects `~` with floats, the escapes in literals, `+` beside a filter that marks a string safe, the truth of an empty `select`, a dictionary's method that is not called, and `%` on a literal. `\N` is an error. Each of the 220 templates that the package `trl` ships gave the same results before and after, for a plain chat and one with tools.

That first fix judged from the source whether a string was marked safe, and so missed one in a variable. Now, in a template that marks any string, `+`, `*`, subscripts, methods and filters look at the mark as they run. `%` always does, and a loop over a string counts its characters.

**Cost.** It uses minijinja's unstable interface. `varargs`, `cycler` with several arguments, `is callable` and `pprint` are refused with an error, as the manual says. A few constructs succeed where Jinja2 fails.

**Test.** `methods_filters_and_line_ends_give_what_they_do_in_jinja2`, in which 30 recorded cases failed before the second fix.
