# Fields at every depth

Every field of a request must be honoured, refused, or listed in the manual as unable to change the answer. Checks kept finding fields that were none of these,
because the list of refusals covered only the top level, and nothing compared it with what the SDKs can send.

| option | |
|---|---|
| refuse every unknown field | The manual says that they are ignored, and proxies and new SDKs add harmless ones. |
| a member in each struct for each refused field | The refusals would be spread over six files. |
| **paths in the one table, and a test that walks the SDKs' types** (kept) | Raising an SDK's version fails the test until each new field has been considered. |

The test, `sdk_fields.py`, visits about 375 fields. On the last release it reported about 40, many of which no check had found.
It trusts the generated OpenAPI document that a field is read, so it does not show that a field which is read has the right effect.

## Repeats
A repeat must find its stream even if it would now be refused. So fields that the last release ignored are an *objection*: the request may find a stream, but not start one.
With an `Idempotency-Key`, that refusal costs a question to an anchor.

## Two small cases
- `POST /v1/responses` ignored `Last-Event-ID` and sent every event again. It now gets 400.
- A response's repeat gets 422 if its `metadata` is in another order. This is left as it is. The order is part of the digest from which a sealed response's key is derived,
  so sorting it would make the last release's responses unreadable.
