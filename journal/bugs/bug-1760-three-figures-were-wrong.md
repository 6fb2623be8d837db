# Bug 1760: cached tokens, dropped messages and `stop_reason` were wrong

**Found by** independent checks of the API and of a record of requests under faults.

| how it showed | cause | fix |
|---|---|---|
| A new prompt had cached tokens if its anchor died during the prefill. | The new owner counted the stream's own mirrored blocks. | Only a stream's first owner reports a count. |
| Of 25 messages sent to the Messages API, 42 were said to be dropped. | The anchor counts the chat's messages, and each tool's result is one. | The gateway converts the count to the client's messages that are wholly gone. |
| A thinking message that filled the context ended with `max_tokens`. | That API assumed a default limit of 1,024. | A reply's limit is worked out once, as it opens. |

**Options that lost.** The first owner could record its count in the ledger before the first token, which would survive a failover. That is one more write for every stream.

**Cost.** A stream that moves before its first token reports no cached tokens, even if it did share a prefix.

**Tests.** `blocks_that_a_moved_stream_finds_are_not_reported_since_they_may_be_its_own`, `dropped_messages_are_counted_as_the_client_sent_them` and `a_thinking_message_that_stops_short_of_its_default_limit_has_filled_the_context`.
