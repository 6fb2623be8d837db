# Bug 70: one private chat switched off the defence against selective peers

## How it showed
An independent check rehearsed replies of 32 tokens with `selective` peers. TPOT at p99 was 1.10 times that with no peers, but 1.33 times once 30% of the chats were private.
With replies of 8 tokens it was 1.22 times, with no private chat.

## Cause
Placement does not divide prefill by an anchor's speed-up, so that peers cannot draw a burst of prompts to their anchor. It made an exception whenever a private stream was running anywhere.
Separately, drafts six tokens deep end a reply of 8 tokens in two passes. Its client then asks again at once, and the streams that get no drafts bear that prefill.

## Fix
Prefill is no longer divided by any anchor's speed-up. It weighs more on an anchor that runs a private stream, so that such an anchor still runs fewer streams.
With that weight, two seeds of three loads with private chats gave up to 1.17 times at p99. Without it, one seed gave up to 1.08. A peer's draft is also no deeper than an eighth of the reply's `max_tokens`, and at least one token.

## Test
- `peers_that_rush_short_replies_hardly_slow_the_others_beside_private_chats`
- `peers_that_rush_very_short_replies_hardly_slow_the_others`

`scripts/attacks` has these loads too.

## Cost
Honest peers gain less for replies whose `max_tokens` is under 48. Since [bug 113](bug-113-short-replies-slower-with-peers.md), that is so only where most replies are that short.

## Independent check
With the fix switched off, both tests failed, though the first passes if only the change to placement is undone. Other seeds and loads held, except one with twice the clients and few private chats ([bug 121](bug-121-a-few-private-chats-crowd-other-anchors.md)).
