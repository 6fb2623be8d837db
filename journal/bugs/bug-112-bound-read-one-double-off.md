# Bug 112: a reply ended with `stop` outside its schema's bounds

This is what was left of [bug 19](bug-19-replies-break-their-schema.md).

## How it showed
An independent check asked for 300 numbers, each with a bound of 16 digits and a half. Seven were out of bounds. With
`"maximum": 4144690299528028.5`, for example, one reply was 4144690299528029.

## Cause
Without its `float_roundtrip` feature, `serde_json` can read a number of that many digits as the neighbouring double. That happened to small bounds too, such as
0.9010000000000001. And from 10^15 on, even the nearest double can be far off: that of 4503599627370497.5 is a half higher.

## Fix
The feature is on. A bound between 10^15 and 2^53 that is not written as an integer is also moved inward by one double. A smaller bound with more digits than
a double holds is read as the nearest double, as most validators read it.

## Test
`a_bound_with_seventeen_digits_is_kept`, `a_small_bound_with_seventeen_digits_is_kept` and `a_bound_whose_fraction_no_double_holds_is_kept`. Each failed without the fix.

## Cost
A bound such as `1e15` is itself never written, and a range that holds nothing else is refused. Long fractions in JSON are read more slowly, which was not measured.

## Independent check
The numbers around the bounds of 4,000 random schemas were tried, and the 32,511 that the grammars allowed were judged both exactly and as doubles. No inclusive bound was broken
as a double, and none from 10^15 on was broken exactly. But a long exclusive bound could itself be written, which is [bug 171](bug-171-excluded-bound-is-written.md).
A number in `const` or `enum` with more digits than a double holds was written as the nearest double. That, and the rounding of smaller bounds, is [bug 183](bug-183-numbers-that-doubles-round.md).
