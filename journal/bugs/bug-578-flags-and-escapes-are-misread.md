# Bug 578: two rare schemas still got replies that did not fit

## How it showed
An independent tester of the fixes of bugs [556](bug-556-escaped-reference-finds-another-schema.md) and [557](bug-557-narrowed-key-escapes-its-schema.md) found both, with real processes.
In a pattern such as `book\(?s\)?: .{12}`, the dot allowed a carriage return again. And within a nested `$id`, a `$ref` with an escape could still find a definition of the root.

## Cause
The fix of bug 557 looked for the flag `s` in the pattern's text. That of bug 556 refused a reference only if its true target could be found from the root.

## Fix
Flags are read from the pattern's syntax, and apply to their own group. A reference with an escape is refused unless it leads to its true target.

## Test
`a_dot_or_a_space_allows_only_what_it_does_in_javascript` and `what_cannot_be_enforced_is_refused_by_its_keyword` have these cases, and fail without the fix.

## Independent check
With real processes, the first cases held, and so did 1,638 replies to random patterns with flags and random schemas with nested references.
