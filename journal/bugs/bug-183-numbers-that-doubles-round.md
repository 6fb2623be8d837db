# Bug 183: a reply's number could miss its schema by less than a double

This is what was left of [bug 171](bug-171-excluded-bound-is-written.md).

## How it showed
Under `"exclusiveMaximum": 1`, a reply could be 0.99999999999999999, which a client that uses doubles reads as 1. Under `"maximum": 0.99999999999999999`, a reply could be 1.
Under `"const": 3.14159265358979323846`, it was 3.141592653589793. A validator that reads numbers exactly rejects the last two.

## Cause
llguidance compares a reply with a bound digit by digit, however many digits the reply has. And the gateway rounded each of a schema's numbers to the nearest double when it parsed the body.

## Fix
A reply must now fit whether its numbers are read exactly or as doubles.

- A range with an exclusive bound ends at the double before that bound. llguidance then no longer allows the first digits of that double alone, such as 0.9, so the six shortest are listed beside the range.
  This replaces the rule for long bounds that bug 171 added.
- The gateway looks at the text of each number in a schema. A bound that a double does not hold is rounded into its range.
- Such a number in `const`, `enum` or `multipleOf` gets 400, which names the keyword. llguidance takes only doubles, so it cannot enforce one.

## Test
Each of these failed without the fix.

- `no_number_is_written_that_a_client_would_read_as_an_excluded_bound`
- `numbers_beside_random_excluded_bounds_are_written_only_if_their_doubles_fit`
- `a_bound_with_more_digits_than_a_double_holds_is_rounded_into_its_range`
- `a_listed_number_with_more_digits_than_a_double_holds_is_refused_by_its_keyword`
- `what_cannot_be_enforced_is_refused_by_its_keyword`, which has a new case for `multipleOf`

The three schemas above were also sent to real processes, with biases towards the worst digits. They gave 0.9999999999999999, a number below 1, and a 400.

## Cost
A client that prints 0.1 as 0.10000000000000001 gets 400 if that is in a `const`, `enum` or `multipleOf`, even of a tool that `tool_choice` rules out. If it is a `minimum`, the reply is never 0.1.
A rounded bound is also what a prompt shows of a tool, and what a response repeats.

An exclusive bound on a number that need not be whole adds up to about 150 bytes to a grammar, which may have 64 KiB. Some such schemas give other text for the same seed. Below 1, a number of seven or more
nines needs a further digit, as in 0.99999990. Each body is scanned once more, which was not measured.

## Independent check
The check tried about 290 schemas with numbers as Python and JavaScript print them, and with 64-bit bounds. No value outside its schema was allowed, and the script of bug 19 held.
Under a bound such as 99.99, the value 99.9 must be written as 99.90, which is llguidance's doing. The check also found [bug 211](bug-211-multiple-wraps-around.md), which is older than this fix.

One case was left, which is [bug 658](bug-658-two-shortest-spellings.md). A double can lie exactly between two shortest spellings, as 659.71734619140625 does. Python and JavaScript print 659.7173461914062, and llguidance writes 659.7173461914063.
So the first gets 400 in a `const` or `enum`, or as both ends of a range, although a double holds it. That befell 23 of 150 single-precision numbers below 1,000, and none of 150 random doubles.
Accepting it would give a reply that a validator which reads exactly rejects.

## An attempt at the open case
The reply would have to be spelt as the schema spelt it. llguidance holds each number as a double, and writes it in one way, so the attempt was to describe 659.7173461914062 by other keywords.
These schemas were given to `draftmesh generate`.

- The range from 659.7173461914061 to 659.7173461914063, which are neighbouring doubles, gave the second for each of eight seeds. With both ends excluded it holds no double, and is refused.
- A `multipleOf` of 1e-13 or 2e-13 would leave only the wanted number in that range. llguidance refuses both for having too many digits. It also computes 10 to the power of the number of decimal places in 32 bits.

Changing the digit after the schema has been compiled was not built. llguidance joins an `enum`'s numbers into one regular expression, and keeps that private. The gateway would also have to tell the anchors
which spelling was sent, since parsing loses that. Bug 658 later found a way to do both.
