# Bug 557: a key with U+0085 or U+FEFF could escape its pattern's schema

## How it showed
An independent tester of the fix of [bug 542](bug-542-dot-allows-a-carriage-return.md) found it, with real processes and a `logit_bias`. An open object had `^[\s\S]*$` in `patternProperties`. A validator rejected 45 of 64 replies, and none from before that fix.
With `^\S*$`, half were rejected both before and after. That fix also made `.` ignore the flag `s`.

## Cause
The fix narrowed the patterns of keys like those of strings. A key that no longer matched became a further property, which may have any value.

## Fix
In the pattern of a key, `\s` and `\S` get JavaScript's meaning exactly. A dot under the flag `s` is left alone.

## Test
`a_key_that_matches_a_pattern_in_javascript_gets_that_patterns_schema` fails without the fix.

## Cost
A validator that uses another language's patterns, as Python's does, may reject a key with one of those characters or a carriage return.
