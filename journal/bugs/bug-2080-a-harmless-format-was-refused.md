# Bug 2080: a harmless `format` was refused

**Found by** an independent check of the API, after the fix for bug 1623. Release 0.4.0 served these schemas.

**How it showed.** A schema got 400 for `int64` beside an `anyOf` or a `$ref` of integers, for any format beside an `enum`, and for one in a definition to which nothing referred.

**Cause.** A schema with no `type` of its own counted as a string, and every definition was read.

**Rule and fix.** A format is refused only where the model could write a string that the caller has not spelt out. The check follows references and alternatives, and skips unused definitions.

**What is left.** An unused definition with a pattern that cannot be enforced is still refused, with a message that names it.

**Test.** `a_format_that_asks_nothing_more_of_a_string_is_served`.
