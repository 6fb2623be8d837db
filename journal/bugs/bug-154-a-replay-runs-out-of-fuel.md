# Bug 154: replaying a reply could end it with `schema_too_costly`

## How it showed
While [bug 141](bug-141-cpu-time-decides-a-costly-reply.md) was being measured, fresh workers failed after 20 ms, far within every limit of the sandbox. With the pattern `^([a-z ]{1,30} ?){1,30}$`,
360 characters were enough. A reply is replayed after a failover, and whenever its worker is replaced, so those decided where it ended.
On real processes, a reply to `^([a-z ]{1,10} ?){300,400}#$` ran to its 345 tokens with no fault, and ended with the error when its owner was killed after 335.

## Cause
llguidance counts its lexer's work as *fuel*. That limit was thought to be switched off, but the setting takes effect only when a mask is computed. Until then, the lexer has
what compiling has left of a million units. A replay computes no mask, so it could run out where the reply's first worker had not.

## Fix
As soon as a grammar is compiled, the worker computes a mask that allows nothing. That visits no state of the lexer, and refills its fuel. A real mask would not do, since llguidance
skips the computation if the first token is forced.

## Test
- `a_replay_is_not_held_to_the_fuel_that_compiling_has_left`
- `a_reply_to_a_costly_schema_is_the_same_under_drafts_and_failovers_as_with_neither`

Both failed with the fix switched off. The case with the killed owner was run again, and the reply completed.

## Cost
None is known.

## Independent check
An independent check replayed 16 costly replies at six places each, nine of them with a real vocabulary. No replay failed where the reply's own worker had gone on.
