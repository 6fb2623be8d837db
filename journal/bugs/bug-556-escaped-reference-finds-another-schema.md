# Bug 556: a `$ref` with an escape could find another definition

## How it showed
It was a lead that an independent tester of the clients had no time for. A schema defines both `a/b` and `a~1b`, and refers to `#/$defs/a~1b`, which means the first. It was accepted, and the reply was held to the second. It was not run with real processes.

## Cause
llguidance does not undo the escapes of a JSON pointer or a URI. Usually it then finds nothing, and the schema gets 400.

## Fix
The schema also gets 400 if the reference leads to one schema as it is written, and to another as it is meant.

## Test
`what_cannot_be_enforced_is_refused_by_its_keyword` has a case for each kind of escape, and fails without the fix.
