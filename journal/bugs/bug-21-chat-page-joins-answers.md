# Bug 21: the chat page joined two different answers

## How it showed
A thinking model's reply was abandoned, the system prompt changed, and the page asked again. It appended the new answer to the start of the old.

## Cause
The page checked only that the repeated answer was a prefix of what it showed. An answer that was still empty passed. A reload during the
repeat skipped the comparison altogether, and a repeat that finished sooner was asked for again for ever.

## Fix
The page compares the reasoning too. At the last token shown both must be equal, and the repeat must not have finished. The turn remembers
that a repeat is still to be compared, so a reload reads it from its start. A turn that shows any text is no longer taken back when its
repeat is refused as too long.

## Test
"a reply that is asked for again is kept, and never joined to another", in `crates/draftmesh/tests/browser/chat.test.js`.

## Independent check
It read the page for repeats that are shorter, differ only in their reasoning, or are broken by a reload or a second
lapse, and found no way to join two answers.
