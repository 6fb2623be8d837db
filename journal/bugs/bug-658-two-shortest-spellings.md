# 658: a double with two shortest spellings is refused

This is open. **Found by** the independent check of [bug 183](bug-183-numbers-that-doubles-round.md), whose page has the first attempts.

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

A cure belongs in llguidance, which would have to keep a number's spelling.

## Test
`a_listed_double_is_accepted_in_either_of_two_spellings_that_are_equally_near` is expected to fail.
