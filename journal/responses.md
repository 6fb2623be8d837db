# Responses, with nothing kept in a gateway

A client must be able to find a response again by its id, on any gateway, but only with the API key that made it. Its
events must have the same numbers at every reading. Yet a gateway stores nothing, and the ledger knew only of streams.

**Whose it is.** The first plan stored the caller with each finished stream, and had the ledger compare. Instead the
stream's id is a hash of the caller and the response's id, as it already was for an idempotency key. Under another key
the same id names a stream that never existed, so there is no check to forget, and `Errand` (find, cancel, erase)
carries no caller at all. Erasing leaves a tombstone even for an unknown stream, since its `Open` may still be on its way.

**What it repeats.** A response echoes settings and `metadata`, and its text depends on the stop strings. These travel
as a label that the ledger keeps unread. OpenAI allows about 9 KiB of metadata; half a million kept streams would make
that 4.5 GB on every anchor, so a label is held to 1 KiB. The prompt is still forgotten when its reply ends. That costs
`previous_response_id`, and we would rather pay that than keep patrons' questions.

**Its numbers.** The SDKs' helpers ask for every event again and drop those that they have seen, so numbers must not
depend on how tokens arrived. One delta for each token, even an empty one, makes a number a position plus three. A
gateway always replays from the first token, since the closing events repeat the whole text.

**Cancelling.** The SDK has no event for it. A bare end of the body would pass for success, so a cancelled response
closes with `response.incomplete` and the status `cancelled`, on which the Python helper's `get_final_response` raises.

**How it is tested.** Against scripted anchors, a fresh gateway resumes after each event in turn, with the tokens
batched differently. With real processes, 24 readers use the Python helper while the first one's anchor and then their
gateway are killed; a 25th response has no reader, under a 2 s grace. Every text must equal `generate`'s.

**The OpenAPI document** is a file, not derived from the code, whose replies are mostly not typed structs. A test
holds it to the router's paths and methods, and validates real requests and answers against it with unlisted fields
forbidden.
