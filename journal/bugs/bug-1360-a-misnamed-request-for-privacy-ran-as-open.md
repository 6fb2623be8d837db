# Bug 1360: a misnamed request for privacy ran as open

## How it showed
A review of the manual found it. A request with `"is_private": true` got 200, and peers read its chat. So did one with `private` in its `metadata`, a message, the query or a header.

## Cause
Unknown names are ignored, because SDKs keep adding harmless ones.

## Options
- Refusing every unknown name would break each client whose SDK is newer than the gateway.
- Treating such a chat as private would guess at the meaning of `"privacy_level": 2`, and an older gateway of the same cluster would still run the request as open.
- Refusing the names that look like a request for privacy tells the sender at the first try.

## Fix
`gateway/src/request/privacy_requests.rs` does the last, for the whole body, the query and the headers. It skips schemas and the arguments of calls, where `private` is the caller's own word.
A request whose body is already private is accepted. So is a repeat of one whose stream exists, so that a reply can be resumed across an upgrade. Embeddings are not checked, since their texts never leave the gateway.

## Cost
A program that keeps an unrelated name such as `private_note` in `metadata` must rename it, or make its chat private. The list of stems cannot know every word for privacy.

## Tests
In `gateway/tests/api/inner_fields.rs`: `a_harmful_value_starts_no_stream_but_finds_one_that_was_started_without_heeding_it`, `privacy_that_is_asked_for_in_a_header_or_the_query_is_refused_unless_the_body_has_it` and `a_schema_or_a_call_may_have_a_member_called_private`.
