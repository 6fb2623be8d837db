# Bug 456: a gateway hashed all of an unfinished tool call at every token

## How it showed
An independent check of [bug 164](bug-164-corrupt-replica-serves-until-a-checkpoint.md) found that the time to read a tool call grew with the square of its length. One call of 6.4 MB took 5.3 s of the processor,
where a hundred calls of 64 KB took 0.2 s in all.
No release had this bug.

## Cause
A gateway holds a call back until it is whole. The checksum of the text that is held back was verified before each reading and made again after it, and a client that keeps up has one reading for each token.

## Fix
Each reader has two parsers, which are given the same text and must agree (`gateway/src/upstream/checked_parser.rs`). Damage to either shows as soon as it changes what that parser returns.
This also covers the reply's format and the parser's place in it, which had no checksum.

## Test
`a_long_call_takes_about_as_long_to_read_as_short_ones_of_the_same_size` compares the processor's time for one long call with that for a hundred short ones, and fails without the fix.
`a_call_that_has_gone_bad_while_it_was_held_back_is_never_sent` shows that damage is still found.

## Cost
A reply is parsed twice, and an unfinished call takes twice the memory, which is a few more bytes for each of its tokens.

## Independent check
The check that found this bug also fixed it, and the fix has had no second reader.
