# Bug 1204: cached tokens were always zero

## How it showed
An independent check sent one long prompt twice. The second response said that no tokens were cached, and the other APIs had no such field.
A response also had a null `completed_at`, and a null `max_output_tokens` although the default limit had been applied.

## Options
- The leader's index of prefixes has a count at admission, but that is an estimate, in chunks of 64 tokens.
- The anchor that finishes a reply has a true count. After a failover, though, it has found the whole prompt in the blocks that were copied to it.
- The count that comes with the first token is true, and the ledger can keep it.

## Fix
Each append says how much of the prompt its anchor skipped. From ledger version 22, a heartbeat carries those counts and the anchor's clock, and a finished reply keeps a `Summary`: the first token's count, the limit that was applied, and the time.
Gateways get it from link version 16, just before the reply's end, so every resume and repeat reports the same. The KV cache is keyed by scope, so a count says nothing of another caller's prompts.

Anthropic's API leaves cached tokens out of `input_tokens`, and so now does ours.

## The other constants
`truncation`, `service_tier` and the null fields of a response say truly that those features are not applied. A model's `created` is 0, since nothing records a date for it. `/v1/models` now gives the context's length.

## Cost
A heartbeat grows by a few bytes for each append. The counts are not known when a stream begins, so `message_start` and a response in progress lack them.

## Tests
`only_a_prompt_that_its_own_scope_has_sent_before_is_reported_as_cached`, `a_reply_keeps_the_cached_tokens_of_its_first_owner_through_a_failover`, and those in `gateway/tests/api/summaries.rs`.
