# Bug 71: short replies took more than 1.2 times as long with bad peers

Since [the scheduler has one rule](../one-rule.md), there is one loan of 32 tokens. Verifying peers' drafts still gets none of it, and the open part is unchanged. [No scheduler can close it](../costly-drafts.md#what-no-scheduler-can-do-and-still-draft) and keep most of the gain. What follows was written before that.

This is fixed for a reply that is short because of its `max_tokens`. For one that ends early by itself, it is fixed while drafts cost what was expected,
and still open if they suddenly cost far more.

## How it showed
In an independent check's rehearsals, replies of 12 tokens were 1.27 times slower at p99 under `selective` peers. When drafts suddenly cost ten times what was expected,
replies of 8 tokens took up to 1.47 times as long.

## Cause
Every young stream borrowed the slack of 32 tokens, whether or not it would have that many.

## Fix
A stream never borrows the slack of tokens that its `max_tokens` rules out. The loan is also cut from 32 tokens to 8, except for the reserve against drafts that cost far more than was expected.

Peers' drafts get no loan at all. They may add to a pass only what every stream has already earned at 1.2 times, and a fifth of the token that the pass will give it.
A stream that is short of slack therefore bars them, so the anchor drafts for such a stream itself, and it does not bar the anchor's own drafts for the others.

So a reply of any length is within the limit. In rehearsals that hid `max_tokens` from the scheduler, replies of 4, 8 and 12 tokens under `selective` peers had a TPOT of at most 1.16 times at p99, in eight runs.
Timed from the request, one of those runs, with replies of 4 tokens, gave 1.204 times. But if drafts turn ten times dearer during a reply that ends by itself, it needs about 24 tokens.

## What was tried
With no loan at all, no pass may be much longer than usual while any stream in it is new, and at a busy anchor one nearly always is. These are rehearsals of the peak with honest peers,
against no drafts, with one seed. The reserve for errors stayed at 32 tokens except where noted.

| tokens lent | speed-up at p50 | speed-up at p99 |
|---|---|---|
| 32 | 1.48 | 1.37 |
| 8 | 1.42 | 1.33 |
| 8, and 8 for errors | 1.34 | 1.25 |
| 4 | 1.34 | 1.23 |
| none, and a pass may use all 14% that it earns | 1.32 | 1.24 |

Each row after the second is below the 1.4 that `the_slowest_streams_gain_nearly_as_much_as_the_median` demands at p50. Lending by the lengths of the replies that have ended lately has not been tried, and would bound no single reply.

What is still open needs peers' drafts to be held to a tenth of what every stream has earned, which is 2% of a pass beside a new stream. That was rehearsed too, with one seed.
The figures are TPOT with 600 honest peers, divided by that of the same anchors with no peers. Their own drafts were on.

| peers' drafts may take | 96 clients, 48 tokens, p50 | the same, p99 | peak with mixed lengths, p50 | the same, p99 |
|---|---|---|---|---|
| what has been earned, as now | 0.97 | 0.99 | 0.88 | 0.88 |
| a tenth of that | 1.23 | 1.22 | 1.06 | 1.09 |
| a tenth, and the anchor drafts as if it had no peers while that is under 15% of a pass | 0.98 | 1.00 | 0.98 | 0.98 |

The second row breaks promise 4 with honest peers, since the anchor counts on drafts that it may not verify. The third keeps the promise, but leaves peers nearly useless at a busy anchor.
With the anchors' own drafts off, a reserve for errors with no loan gave a speed-up of 1.21 at p50, against the test's 1.4.
The rule could spare requests that cannot end early, which have `ignore_eos`, no stop strings and no grammar. The rehearsals and the benchmark send almost only those, so their limits should still hold,
but their figures would no longer describe ordinary replies. It was not adopted.

## Test
- `a_very_short_reply_borrows_no_slack_beyond_its_max_tokens`
- `peers_that_rush_very_short_replies_hardly_slow_the_others`
- `a_reply_that_ends_early_stays_within_promise_4`. It used to add up the loan alone. It now has the whole scheduler plan each pass, and checks the limit after every token.
- `a_stream_with_no_slack_gets_the_anchors_drafts_although_its_peer_has_drafted`
- `a_stream_with_no_slack_and_no_drafts_does_not_bar_what_the_anchor_has_drafted_for_others`

## Cost
Peers speed the peak up by less, as the table's first two rows show. Lending peers nothing took that to 1.41 at p50 and 1.32 at p99.

## Independent check
With the fix switched off, the first test still passed, because it did not time the pass that had the drafts. Mending it showed [bug 120](bug-120-drafts-in-the-prefill-pass.md).
`drafts_that_took_ten_times_as_long_as_expected_would_still_keep_promise_4` had been narrowed to an old stream. It now has a young one with a small `max_tokens` too, and its original case is
`drafts_that_took_ten_times_as_long_would_keep_promise_4_for_a_reply_that_ends_early`, which is expected to fail.

A second check found the mended `a_very_short_reply_borrows_no_slack_beyond_its_max_tokens` stricter than before. It fails without the bound by `max_tokens`, and without the fix of bug 120, which its old form does not notice.

A third check rehearsed replies of 4 tokens under `selective` peers, and of 16 under the `nasty` fleet, with three seeds each. TPOT at p99 was no higher than with no peers, and timed from the request it was at most 1.11 times that.
The old `a_reply_that_ends_early_stays_within_promise_4` spent the loan without asking the scheduler, so it could not pass while the anchor's own drafts may borrow. Promise 4 compares with no peers, where they borrow too.
The new test keeps the limit, and checks it after each of eight tokens where the old one checked after the fourth.

The rehearsal of the peak, whose 1.41 is close to its test's 1.4, gave the same nine digits in five runs on a crowded machine, one of them with the C library's FMA routines switched off.
Three other seeds gave 1.395 to 1.42, so any change to scheduling may fail that test.
