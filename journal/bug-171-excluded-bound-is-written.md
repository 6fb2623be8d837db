# Bug 171: a reply could be the very bound that its schema excluded

This is what was left of [bug 112](bug-112-bound-read-one-double-off.md).

## How it showed
An independent check tried the numbers around the bounds of 4,000 schemas. With `"exclusiveMaximum": 999999999999999.25`, a reply could be 999999999999999.25, and
the same went for 2.00000000000039194. That is wrong whether a validator reads numbers exactly or as doubles.

## Cause
llguidance compares a reply with the shortest spelling of the bound's double, which here is 999999999999999.3.

## Fix
An exclusive bound of 13 digits or more that is not written as an integer is moved inward by one double.

A shorter one is not moved, because llguidance would then lose ordinary numbers: below 0.9999999999999999, it does not allow 0.9. So below 1, a reply may still be
0.99999999999999999. That fits the schema, but a client that reads it as a double gets 1. And a bound of 0.99999999999999999 is read as 1, as [the API](../docs/api.md#structured-output) says, so it is a short one.

## Test
`an_excluded_bound_is_not_written_although_its_double_has_a_shorter_spelling`, which failed without the fix.

## Cost
Numbers within rounding of such a bound are never written, and nor are a few that are its first digits.

## Independent check
Nobody else has tried to break the fix yet.
