# 660: a comma was allowed that no key could follow

**Found by** an earlier independent check, and listed as a known issue.

**How it showed.** It took a closed object with a `patternProperties` that matched only `required` keys.

**Cause.** llguidance subtracts the named keys from the pattern, and does not notice that nothing is left.

**Fix.** The pattern's matches are listed, within a budget of 64 KiB. If the object names them all, the pattern becomes `properties`. Compiling it to an automaton would cover more, but this runs outside the sandbox.

**Cost.** None. The dead end remains for a pattern with flags or with a negated or Unicode class, and where `required` comes from another part of an `allOf`.

**Test.** `no_comma_follows_the_last_key_that_a_pattern_can_match`. `no_comma_follows_the_last_key_although_another_part_requires_it` is expected to fail.
