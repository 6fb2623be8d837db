# 658: a double with two shortest spellings is refused

**Found by** the independent check of [bug 183](bug-183-numbers-that-doubles-round.md), whose page has the first attempts.

A strict schema gets 400 if its `const` or `enum` lists 659.7173461914062, which is how Python and JavaScript print 659.71734619140625.

## Cause
llguidance keeps only the double, and spells it with Rust's own printer. That rounds a tie up, to 659.7173461914063, which an exact validator would reject.
So neither a feature of serde_json nor equal `minimum` and `maximum` can change the digit.

## An attempt that was not kept
75dad080 corrects the digit after llguidance has compiled the grammar. The gateway marks the schema with `"else": {"x-rounded-down": [...]}`, and the worker replaces each lexeme that matches the upper spelling. It wrote over 500 such doubles as spelt.

It has three faults, which together are worse than a clear refusal:

- The marker shows in a strict tool's prompt and where a response repeats the schema, so the caller's schema is changed.
- A lexeme's expression is private, so it has to be read from llguidance's debugging text.
- llguidance shares equal lexemes, so the request is still refused if it also has that double as a bound or in the other spelling.

## Two more ways that fail
- The lower spelling is the only multiple of 1e-13 in a short open range, so bounds and `multipleOf` could select it. But llguidance computes ten to the power of the decimal places in 32 bits, which allows nine.
- Accepting the schema and writing the upper spelling satisfies any reader that uses doubles. It would break the promise that a number also fits when it is read exactly.

## Fix
The refusal stays, and is now true. It used to say that the number had more digits than a double holds. It now gives the spelling of the same double that is accepted, so the caller can go on with one edit.
Accepting both belongs in llguidance, which would have to keep a number's spelling.

## Test
`the_refusal_of_a_listed_double_names_the_equal_spelling_that_is_accepted`
