# Bug 112: a reply ended with `stop` outside its schema's bounds

This is open. It is what is left of [bug 19](bug-19-replies-break-their-schema.md).

## How it showed
An independent check asked for 300 numbers, each with a bound of 16 digits and a half. Seven were out of bounds. With
`"maximum": 4144690299528028.5`, for example, one reply was 4144690299528029.

## Cause
Without its `float_roundtrip` feature, `serde_json` can read a number of that many digits as the neighbouring double.

## What was tried
In a build with that feature, all 300 replies were within their bounds.

## Test
`a_bound_with_seventeen_digits_is_kept` is expected to fail. With that feature, its assertions hold.
