# 660: a comma was allowed that no key could follow

**Found by** an earlier independent check, and listed as a known issue.

**How it showed.** It took a closed object with a `patternProperties` that matched only `required` keys.

**Cause.** llguidance subtracts the named keys from the pattern, and does not notice that nothing is left.

**Fix.** The pattern's matches are listed, within a budget of 64 KiB. If the schema names them all, in any of its parts, the pattern becomes `properties`. Compiling it to an automaton would cover more, but this runs outside the sandbox.

The first fix looked only at the object's own keywords, and gave up on flags and on negated or Unicode classes. Each class is now read by `regex-syntax`, and charged to the budget, since folding the cases of a large one takes milliseconds. A `$ref` into a pattern is pointed at a copy.

**Cost.** A pattern whose keys an unrelated object happens to name is replaced too, which fixes the order of those keys.

**Tests.** `no_comma_follows_the_last_key_that_a_pattern_can_match` and `no_comma_follows_the_last_key_although_another_part_requires_it`.
