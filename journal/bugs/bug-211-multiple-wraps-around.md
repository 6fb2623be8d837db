# Bug 211: a release build wrote numbers that were not multiples of `multipleOf`

## How it showed
An independent check sent `"multipleOf": 0.0009765625` to a release build, and a reply of 0.7371139171 ended with `stop`. Multiples of 3e-10 and 3e-12 were wrong too.
The build that the tests use refused all three with 400.

## Cause
derivre, the regular expression engine under llguidance, keeps a remainder in 32 bits. That overflows if `multipleOf` has about nine decimal places or more. A release build checked for overflow only in llguidance itself.

## Fix
It now checks in derivre too, as the tests' build always has.

## Test
`a_multiple_whose_remainders_overflow_is_refused_in_a_release_build_too` requires the refusals, and the setting in `Cargo.toml`. A new release build refused all three schemas.

## Cost
A `multipleOf` with nine or more decimal places gets 400, including one such as 1e-9 that was served rightly. The message does not name the keyword. The checks' time was not measured.

## Independent check
A release build was sent 23 values of `multipleOf`, with eight requests each, and the replies were checked with exact fractions. It refused 13 values, and every reply for the others was a multiple.
A build from before the fix gave wrong numbers for four of them, including 0.001953125. Of those that it had served rightly, only 1e-9 is now refused.
