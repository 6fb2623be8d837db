# 667: some dictionaries' keys were not enforced

**Found by** an earlier independent check, and listed as a known issue.

**How it showed.** `propertyNames` with a `const`, or with an enum behind a `$ref`, was dropped from a tool and refused in a `response_format`.

**Cause.** Only an `enum` was rewritten, through one reference at most, and only if it had no annotation but a title and a description.

**Fix.** A `const`, chains of references, an `allOf` or `anyOf` of one part, and more annotations are understood.

**Cost.** None.

**Test.** `listed_keys_are_enforced_however_they_are_reached`
