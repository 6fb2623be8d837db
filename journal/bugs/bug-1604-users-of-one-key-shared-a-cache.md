# Bug 1604: one user of an application could test guesses at another's prompt

## How it showed
A review of the manual's caveats found it. An independent check of the API had two users share a key, with different values of `user`. Of ten guesses at the first user's private prompt, only the right one had any `cached_tokens`.

## Cause
The scope of the prefix cache was the key and the `cache_salt`. The fields by which applications name their users were ignored.

## Fix
With no `cache_salt`, the gateway makes one from `user`, `safety_identifier`, `prompt_cache_key` and Anthropic's `metadata.user_id`, or else from Open WebUI's header for its user. The digests of [open histories](../known-histories.md) have the same scope.
Hiding `cached_tokens` was rejected, since the time to the first token tells the same.

## Cost
Named users no longer share the blocks of their application's system prompt, unless it gives them one salt. Users whom an application does not name still share a scope, since nothing tells them apart.

## Tests
- `users_of_one_key_share_neither_cached_prefixes_nor_histories_unless_they_share_a_salt`
- `users_of_open_webui_are_told_apart_by_its_header`
