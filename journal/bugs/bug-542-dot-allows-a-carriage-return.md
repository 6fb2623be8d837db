# Bug 542: `.` and `\s` in a pattern allowed characters that JSON Schema's do not

## How it showed
An independent tester of the clients asked for a string with the pattern `^.{1,8}$`, and used `logit_bias` to favour carriage returns. Replies that held one ended with `stop`, and a JavaScript validator rejected them.
Twelve replies of a real model with no bias did not show it.

## Cause
JSON Schema's patterns are those of JavaScript, and llguidance reads them as Rust's. In Rust, `.` matches a carriage return, U+2028 and U+2029. The two also disagree on whether U+0085 and U+FEFF are white space.

## Fix
`.` is replaced by a class that leaves out those three. A class that holds `\s` or `\S` leaves out the other two. The patterns of keys [are treated differently](bug-557-narrowed-key-escapes-its-schema.md).

## Test
`a_dot_or_a_space_allows_only_what_it_does_in_javascript` fails without the fix.

## Cost
A schema with such a pattern can give other text for the same seed, and each dot counts about 28 bytes against the limit of 64 KiB. Syntax that only Rust has, such as `[[:digit:]]`, still has Rust's meaning.

## Independent check
An independent tester ran the first case again, and no reply was rejected. Nor was any of 1,660 replies to 500 random patterns. The check found bug 557.
