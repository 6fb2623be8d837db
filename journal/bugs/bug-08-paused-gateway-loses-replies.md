# Bug 8: a gateway that was paused or cut off for over `--grace` lost the replies of clients who had never left

## How it showed
An independent check paused a gateway for 40 s, and in another run cut its links to the anchors for 35 s. Its client stayed
connected, and the reply ended with `stream_cancelled`. A resume got the same error.

## Cause
The ledger took "no gateway follows this stream" to mean that the client had gone, and cancelled the stream for good.

## Fix
Abandonment is now an end of its own, and the ledger keeps an abandoned stream's request (`state/revival.rs`). A gateway that
hears of that end asks for a revival if one of its connected clients had found the stream running. The leader then gives
the stream an owner in a new epoch, before any new request, once there is room (`placement/revival.rs`). A client that
opens the stream after it was abandoned gets `stream_cancelled`, as before.

A stream is not revived once it has been cancelled or erased, once its retention is over, or after the cluster has changed its model.

At first, an account with no finished stream to give up still lost an abandoned one to make room, and a finished choice was not spared for an abandoned
choice of the same completion. Since [bug 110](bug-110-cancelled-response-goes-on.md) the ledger knows whether a client may still be waiting. If one may, no choice of
that completion is dropped, and a new request that needs the room gets 429. Streams whose clients have left, or whose gateways have exited, are dropped like finished ones.

## Test
- In the gateway, `a_stream_that_was_abandoned_while_its_client_stayed_is_revived_through_any_anchor` and
  `a_client_that_returns_after_its_stream_was_abandoned_is_told_that_it_was_cancelled`.
- With whole anchors, `an_abandoned_stream_that_a_gateway_revives_has_the_tokens_that_it_would_have_had`.
- In the ledger, `tests/revival.rs`, `a_stream_is_revived_though_abandoned_streams_filled_its_accounts_storage` and
  `making_room_spares_a_finished_choice_while_another_choice_may_be_revived`.
- In the simulation, `clients_get_their_whole_replies_though_their_gateways_are_away_for_longer_than_the_grace`.

Two older tests expected `End::Cancelled` of an abandoned stream, and now expect `End::Abandoned`. The test that abandoned streams do not keep their
account from starting new ones asked for the very loss that was left. It now asks that only of streams whose clients or gateways are gone.

## Cost
While an abandoned stream may be revived, its prompt is kept, and its account is charged storage as for a running stream. If a silent gateway's
streams fill an account's share, that account gets 429 until the gateway returns or their retention ends. The link has a new message and a new end, and the ledger a new decision.

## Independent check
A gateway was paused with three choices, stored and unstored responses, twenty clients who hung up meanwhile, and requests that
were still being opened. The last of these were lost ([bug 81](bug-81-pause-before-the-answer.md)), and the check also led to
[bug 82](bug-82-repeat-after-a-revival.md) and [bug 83](bug-83-revival-in-progress.md); the rest held.
A second check found that an account's newer streams pushed out an abandoned one even when finished ones could have gone
(`making_room_takes_finished_streams_before_an_older_one_that_may_be_revived`).
A third found that a gateway could be taken for dead while it was only cut off ([bug 149](bug-149-live-gateway-taken-for-dead.md)).
