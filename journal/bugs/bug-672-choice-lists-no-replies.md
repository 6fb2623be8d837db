# Bug 672: `anchors choose` gave up replies that it never listed

## How it showed
It was a known issue. The operator saw only a number of entries, most of which are heartbeats.

## Cause
The command read the secrets folders, which hold no replies.

## Fix
It [reads the logs](bug-703-choice-revives-revocations.md), and prints how many replies and erasures only the other ledger has, with the first 20 ids of each. It reads no text.

## Test
`a_choice_lists_the_replies_that_it_loses_and_repeats_the_revocations_and_erasures`.
