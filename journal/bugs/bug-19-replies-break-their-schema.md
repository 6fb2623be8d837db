# Bug 19: replies and tool arguments finished normally and broke their schema

## How it showed
An independent check found six kinds of schema that were accepted and not enforced. The worst was the usual pattern for a file name, `^[^\\/:*?"<>|]+$`,
under which a real model wrote backslashes in 12 of 12 replies.

## Cause
Each is a place where llguidance allows more than the schema does. The last five rows were found while fixing the others.

| schema | what llguidance did | now |
|---|---|---|
| a class with every control character, as most negated ones have | allowed `\"` and `\\` too | U+0017 is taken out of the class, which avoids the faulty shortcut |
| `minProperties` | counted a repeated key twice | refused if it needs two properties that are not required |
| a bound beyond 2^53 | rounded it | moved inward by two doubles, and refused if that leaves no range or it is beyond 9e18 |
| a large number inside a `const` or `enum` | rounded it | refused |
| `format: date` | allowed 29 February in any year | a pattern is added, which also leaves out the year 0 |
| a `$ref` within a nested `$id` | resolved it against the root | rewritten to start from the root |
| further properties beside listed ones | allowed `"\u0061"` as a further key beside `"a"` | such a schema's strings have no `\u` escapes |
| an excluded whole bound, in a range shorter than one | allowed the bound, such as 0 between 0 and 0.5 | the bound is moved inward a little |
| `time`, `date-time`, `hostname` | allowed a sixtieth second in any minute, and a name of any length | a pattern or a length is added |
| `additionalItems` | ignored `prefixItems` beside it | dropped where it means nothing |
| a `$ref` to anywhere but `$defs` | got none of our adjustments | references are followed |

## Fix
`crates/model/src/grammar/json_schema.rs` narrows a schema before llguidance sees it. A pattern's syntax is read, but its classes are not expanded, since that
could take any time and this runs outside the sandbox.

## Test
`crates/stand-in/tests/random_schemas/` has a test for each of the first eight rows, and `thousands_of_finished_replies_fit_their_random_schemas`, which draws
1,500 schemas and judges the replies with boon. Without the fix, 827 of 7,119 replies did not fit.

It was also run once with 12,000 schemas, and Python's `jsonschema` judged the replies too, with exact numbers. That skipped schemas with `\w`, `\W` or `\p`, which
Python reads differently. Of 52,788 replies, three were rejected, each by only one validator and wrongly: boon rounded two integers of 17 digits, and Python let `$` match before a
final line break. A number with no bounds can have an exponent too large for a double. That is valid JSON, and is left as it is.

## Cost
Grammars are a little longer, by about 150 bytes for each date. A reply under one of these schemas may differ from the one that the same seed gave before.

## Independent check
Python's `jsonschema` judged replies under 185 schemas from pydantic and zod, and under 3,000 random ones of numbers and objects from another generator. A run with random patterns was cut short. The check found two faults, which are fixed:
- The fix had caused a new one. In a grammar with no `\u` escapes, llguidance silently left out a control character that a `const`, `enum` or pattern asked for, such as the escape that begins a terminal's colour code.
  Such a schema is now refused (`a_control_character_that_a_schema_asks_for_is_written_or_refused_but_never_left_out`).
- A key that was `required` and not listed could be spelt again with `\u`, and so count twice towards `minProperties`.

Two more were fixed later. A bound with a fraction and 17 digits could be read one double off, which is [bug 112](bug-112-bound-read-one-double-off.md). And the fix had left no value
in a range that excludes 0 and ends at 1e-12 or sooner. The step away from 0 is now at most a thousandth of the range (`a_tiny_range_that_excludes_zero_is_served`), unless
its two ends are in different parts of an `allOf` or the like.
