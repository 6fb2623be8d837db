# Bug 10: with `store: false` and an `Idempotency-Key`, a broken connection erased the running response

## How it showed
An independent check hung up in the middle of such a response, and repeated the request at another gateway. The repeat got
`410 stream_erased`. If it repeated first and hung up afterwards, the response was erased while it was being read.

## Cause
A gateway erased an unstored stream whenever any reader of it was dropped.

## Fix
For a request with a key, the gateway tells the ledger when a reader begins and when it is done, and whether it was sent the
end (`upstream/unstored.rs`). The ledger heeds only the latest reader (`state/unstored.rs`). It erases the stream at once if that
reader was sent everything, and otherwise once no one has wanted the stream for `--grace`. Without a key, the stream is erased
when its reader goes, as before. [Bug 374](bug-374-late-news-of-an-earlier-reader.md) later changed which reader counts.

"Sent" means that the gateway has handed the last event to the connection. HTTP does not tell it whether that event arrived.
So a reply that fits in the sockets' buffers is erased even if its client never reads it, and a repeat then gets 410. That is correct:
`docs/api.md` promises that it is erased once it has been sent, and "at once when a gateway has written its last event". Keeping it
longer would break that promise for every client that did read it. A client that must be able to read a reply again has it stored.

## Test
`an_unstored_response_with_a_key_outlives_its_connection_until_it_has_been_sent` in the gateway, and `tests/unstored.rs` in the
ledger.

## Cost
Such a request takes one more entry in the ledger's log, which does not delay its tokens. The text of a response whose client
has left stays for `--grace` longer. The link and the ledger have two new actions, and the ledger a new decision.

## Independent check
A client that hung up while the end of a long answer was being written got 410 on its repeat, because the response counted as
sent once the gateway had read it. It now counts as sent when the connection has taken the whole body
(`an_unstored_response_with_a_key_is_kept_if_its_connection_breaks_while_its_end_is_sent`).
