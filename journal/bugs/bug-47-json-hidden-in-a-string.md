# Bug 47: JSON hidden in a string escaped the memory budget

## How it showed
In an independent check, one key with the default quota took a gateway to 2,579 MiB through `/tokenize`.

## Cause
axum turns on serde_json's `raw_value` feature. With it, a member named `$serde_json::private::RawValue` makes the parser read
that member's string as more JSON. Brackets can be escaped there, so the charge did not see them. `/tokenize` then kept the parsed
body while it waited for an anchor.

## Fix
A body is refused if any member's name begins with `$serde_json::`. Treating the name as ordinary in the first parse would not do,
because each later copy or parse of a schema would give it the special meaning again. `/tokenize` frees the body before it waits.
The same attack now takes the gateway to 238 MiB.

## Test
`a_string_that_the_parser_would_read_as_more_json_is_refused`.

## Cost
A schema cannot have a property with such a name. It gets 400.

## Independent check
Names are checked after their escapes are decoded, so another spelling does not get past. This was only read, and not tried.
