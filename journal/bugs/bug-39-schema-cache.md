# Bug 39: any caller could tell by timing which schemas other accounts had sent

## How it showed
In an independent check, a patron who knew an application's schema guessed the reader's name in it. A right guess was answered in 3 ms and a wrong one
in 11 to 15, even after the request had been erased.

## Cause
An anchor cached each trial's verdict under the grammar's text alone. A worker cached its compiled grammars in the same way, and went on to serve other accounts.

## Fix
Both caches are keyed by the request's cache scope too, which is the scope within which KV blocks are shared: one API key or patron's session, and one `cache_salt`.
A peer is not told a reply's scope, so its workers cache no grammar.

## Test
- `a_schema_that_has_passed_its_trial_is_new_to_another_caller_or_salt`
- `a_compiled_grammar_is_reused_only_within_its_cache_scope`

## Cost
Each scope has its own trial of a schema, which adds about 10 ms to its first request. A peer compiles the grammar for each job, which takes about 2 ms for an ordinary one.

## Independent check
The code was read for other caches that are keyed by a schema alone, and none was found.
With the fix switched off, both tests failed.
