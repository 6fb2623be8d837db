# Bug 732: one `Idempotency-Key` started both a chat and a response

## How it showed
An independent check of the clients sent one key to `/v1/chat/completions`, and then with another body to `/v1/responses`. The second request got 200 and a stream of its own, where `/v1/completions` gives 422. Erasing the chat by its key left the response readable.

## Cause
A response derives its stream's id from the key in a name space of its own, so the ledger saw two unrelated streams.

## Fix
One name space for both would give a repeat a second stream during an upgrade. So both ids stay, and each request names the other as its *twin*.

- A ledger refuses a new stream whose twin is on record, in the command that submits it.
- Across cells, a gateway first gets its own claim, and then fences any earlier claim of the twin. Refusing the second claim in the directory would have been shorter, but a request that got 400 or 429 leaves a claim too.
- An erasure by key erases whichever of the two has a stream. If neither has, one tombstone bars both.

## Cost
In a service of cells, a keyed request makes one more read of the directory before it starts. An erasure by key makes up to three look-ups. The rule holds only once the gateways and the ledger have been upgraded.

## Test
`a_key_has_one_reply_on_all_apis_of_a_cluster_on_its_own` and `a_key_has_one_reply_on_all_apis_and_in_all_cells`.

With the directory and another cell paused, an erasure now takes 4.4 s, where it took 0.3 s.
