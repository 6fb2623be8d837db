# Bug 171: a reply could be the very bound that its schema excluded

This is what was left of [bug 112](bug-112-bound-read-one-double-off.md).

## How it showed
An independent check tried the numbers around the bounds of 4,000 schemas. With `"exclusiveMaximum": 999999999999999.25`, a reply could be 999999999999999.25, and
the same went for 2.00000000000039194. That is wrong whether a validator reads numbers exactly or as doubles.

## Cause
llguidance compares a reply with the shortest spelling of the bound's double, which here is 999999999999999.3.

## Fix
An exclusive bound of 13 digits or more that is not written as an integer is moved inward by one double.

A shorter one was not moved, because llguidance would then lose ordinary numbers: below 0.9999999999999999, it does not allow 0.9. So below 1, a reply could still be
0.99999999999999999. That fits the schema, but a client that reads it as a double gets 1. And a bound of 0.99999999999999999 was read as 1, so it was a short one.

## Test
`an_excluded_bound_is_not_written_although_its_double_has_a_shorter_spelling`, which failed without the fix.

## Cost
Numbers within rounding of such a bound are never written, and nor are a few that are its first digits.

## Independent check
The test failed with the fix switched off. The cases that the fix left out are wrong answers too, and are [bug 183](bug-183-numbers-that-doubles-round.md).
Its fix moves short bounds as well, and replaces this one. The test is kept.
