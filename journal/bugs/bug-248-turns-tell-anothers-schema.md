# Bug 248: a costly reply's turns could tell whether another patron had the same schema

## How it showed
An independent check of [bug 185](bug-185-new-costly-replies-delay-a-rebuild.md) found it by reading, and did not measure it. A reply that had overrun waited behind its account's others only if they had exactly its grammar.
So a patron could test a guess at the costly schema of another in the same account, and a key's user could test one across salts. That is [bug 39](bug-39-schema-cache.md) in a narrower form.

## Cause
Turns went by a hash of the grammar alone, and an account can hold many cache scopes.

## Fix
The hash covers the cache scope too.

## Test
None is left, since turns [no longer go by grammar](bug-185-new-costly-replies-delay-a-rebuild.md#the-fix-slices).

## Cost
One costly schema that two patrons or salts use can fill both of their account's threads, as two schemas can.

## Independent check
By reading, every reply has its scope before it first joins a queue, and nothing else in the order of turns depends on its grammar. The timing was not measured.
[Bug 247's check](bug-247-one-schema-rebuilds-on-one-thread.md#independent-check) measured the cost to honest replies with two salts.
