# 658: a double with two shortest spellings was refused (partly fixed)

**Found by** the independent check of [bug 183](bug-183-numbers-that-doubles-round.md), whose page has the first attempts.

A strict schema got 400 if its `const` or `enum` listed 659.7173461914062, which is how Python and JavaScript print 659.71734619140625.

## Cause
llguidance keeps only the double, as a range with equal ends, and spells it with Rust's own printer. That rounds a tie up, to 659.7173461914063, which an exact validator would reject.
So neither a feature of serde_json nor equal `minimum` and `maximum` can change the digit.

## Fix
The digit is corrected after llguidance has compiled the grammar.

- The gateway adds `"else": {"x-rounded-down": [...]}` to a schema that lists such numbers. With no `if`, that means nothing to a validator. An anchor of 0.2.0 refuses `else`, whereas it would ignore a new keyword and write the wrong digit.
- The anchor turns the marker into a comment in the grammar, so every anchor and peer that compiles it sees the same.
- Each lexeme that matches the upper spelling and not the lower is replaced by one that matches the lower instead. Any other grammar is compiled as before.
- While the ledger has version 20, the request still gets 400, because an anchor of 0.2.0 could take the stream over.

A placeholder in the schema was not built, since llguidance would compare it, and not the real number, with the schema's bounds.

## Cost
The marker shows in a strict tool's prompt, and where a response repeats the schema. A lexeme's expression is private, so its number is read from llguidance's description of the lexeme.
llguidance's version is pinned, and the tests fail if that description changes.

## Test
- `a_listed_double_is_accepted_in_either_of_two_spellings_that_are_equally_near` used to be expected to fail.
- `listed_ties_of_every_size_are_written_only_as_their_schema_spells_them` follows real grammars for over 500 ties.
- `every_number_that_rounds_to_even_is_spelt_as_usual_or_as_a_tie`, `rounding_a_tie_down_changes_no_other_value` and `a_schema_gets_one_marker_for_all_the_ties_that_it_rounds_down`.

Three real anchors of 0.2.0 were also upgraded one at a time behind a new gateway, with each spelling in a `response_format` and in a strict tool. The lower spelling got 400 until the last anchor was upgraded, and was then written exactly.
The upper one was written exactly throughout. No automatic test covers that refusal.

## What is left
llguidance shares equal lexemes, so a grammar has one spelling for each double. The lower spelling still gets 400 if the request also has that double as a bound or in another spelling, or has a `multipleOf` with as many decimal places.
`a_tie_is_accepted_beside_a_number_that_depends_on_its_other_spelling` is expected to fail. A tool that is not strict is still served without the keyword.
