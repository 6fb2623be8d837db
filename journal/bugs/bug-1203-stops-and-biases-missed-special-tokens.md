# Bug 1203: stop strings and biases missed special tokens

## How it showed
An independent check asked SmolLM2 for a completion with `"stop": ["<file_sep>"]`, as editors do. The reply ran on past that token.
Checking the other settings found two more cases. A `logit_bias` on any end token but the main one did nothing, and with `ignore_eos` a stop string that spelt an end token could never match.

## Cause
A control token has no text, so there was nothing to match. A model's end tokens are merged into one before the sampler sees them.

## Options
- Refusing such stop strings would break the many clients that send a list of them for every model.
- Ending at any control token that a stop string mentions would stop `<|im_start|>user` at `<|im_start|>assistant`.
- Giving the token its spelling as text, in that reply only, lets the one existing matcher do all the work, on the anchor and on gateways of any release.

## Fix
`model/src/special_tokens.rs` does the last. It also moves a bias on any end token to the merged one, and lifts the ban of `ignore_eos` if a stop string spells an end token.
This happens as a chat becomes a request, and only from version 2 of prompts, which needs ledger version 22. The ledger stores the request, so running and stored replies keep their text.
A request's fields are fixed by the log, so the spellings travel in its list of stop strings, after an empty one. The ledger keeps them when the reply ends, and delivers those tokens with that text.

## Cost
If the model writes such a token and the rest of the stop string does not follow, the spelling shows in the answer. An end token never has text, so what a stop string has before one is not cut from the answer.
End tokens cannot be biased apart. That would need the merge to move into the sampler, and would change every fingerprint.

## Tests
`a_stop_string_matches_the_control_tokens_that_it_spells`, `a_bias_or_a_stop_string_applies_to_each_end_token` and `a_control_token_that_a_stop_string_spells_is_delivered_as_that_spelling`.
