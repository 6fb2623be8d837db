# Bug 49: schemas that were refused took an anchor to 1.7 GiB

## How it showed
In an independent check, one patron sent schemas of 500 kB of nested arrays, while others sent ordinary ones. The large ones got 400, and yet an anchor grew to
between 0.7 and 1.7 GiB.

## Cause
The anchor parsed a schema before it checked its length. Such a text takes about 70 MB when parsed, and the allocator kept that memory for each thread that had done so.
With a real model's template, the arguments of a chat's earlier calls were parsed in the anchor too, with no limit.

## Fix
The length of a request's schemas is checked before anything parses them, for `/tokenize` as well. The values in earlier calls' arguments are counted without parsing.
A chat that has over 32,768 gets the fallback format, which treats arguments as text.

## Test
- `schemas_that_are_too_long_are_refused_before_anything_parses_them`
- `arguments_are_refused_for_holding_many_values_but_not_for_a_long_string`

## Cost
The documented limit of 64 KiB now counts every offered tool's schema in full. It used to count only what the grammar needed, which is less if one tool is named.

## Independent check
The code was read for work outside the sandbox that a schema within the limit could multiply. The copies of definitions, the rewritten references and the parsed patterns are all bounded.
A patron's 4,000 connections with new schemas left each anchor under 70 MiB. Long replies with log probabilities took one to 322 MiB.
With the fix switched off, the first test failed. The second passed, since it calls the check itself, so `a_chat_whose_calls_hold_too_many_values_to_parse_gets_the_fallback` was added, which does fail.
