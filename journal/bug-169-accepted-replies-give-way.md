# Bug 169: an accepted reply can be given up for lack of room (open)

## How it showed
Two documents disagreed with [the promises](../docs/promises.md), which say that an accepted reply is finished, and then kept for `--retention`. Tests
of the ledger show that both describe the system rightly:

- A key that has used its share of `--storage-mib` loses its own oldest finished streams early.
- A stream that is too large for every anchor that is left ends with `stream_cancelled` after 30 s. The test restarts the anchors with smaller KV caches.

## Cause
Admission makes room in the storage by erasing. It cannot foresee that a cache will shrink.

## What was tried
Nothing was built. Refusing in place of erasing would stop a key for the rest of the retention once it had stored about 85,000 replies, which
[a cluster of over seven anchors](../docs/capacity.md) does by default. Letting the large stream wait would hold its client for ever if the caches stay small.

## Test
`a_key_that_floods_the_store_keeps_every_stream_that_was_accepted_for_the_retention` and
`an_accepted_stream_outlasts_a_spell_in_which_every_cache_is_too_small_for_it` are expected to fail.
