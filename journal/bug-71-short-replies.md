# Bug 71: short replies took more than 1.2 times as long with bad peers

This is fixed for a reply that is short because of its `max_tokens`. It is still open for one that ends early by itself.

## How it showed
In an independent check's rehearsals, replies of 12 tokens were 1.27 times slower at p99 under `selective` peers. When drafts suddenly cost ten times what was expected,
replies of 8 tokens took up to 1.47 times as long.

## Cause
Every young stream borrowed the slack of 32 tokens, whether or not it would have that many.

## Fix
A stream never borrows the slack of tokens that its `max_tokens` rules out. The loan is also cut from 32 tokens to 8, except for the reserve against drafts that cost far more than was expected.

So a reply that ends by itself is within the limit if it has about seven tokens or more. If drafts turn ten times dearer during it, it needs about 24.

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

Each row after the second is below the 1.4 that `the_slowest_streams_gain_nearly_as_much_as_the_median` demands at p50. Lending by the lengths of the replies that have ended lately has not been tried.

## Test
- `a_very_short_reply_borrows_no_slack_beyond_its_max_tokens`
- `peers_that_rush_very_short_replies_hardly_slow_the_others`
- `a_reply_that_ends_early_stays_within_promise_4`, which is expected to fail

## Cost
Peers speed the peak up by less, as the table's first two rows show.

## Independent check
With the fix switched off, the first test still passed, because it did not time the pass that had the drafts. Mending it showed [bug 120](bug-120-drafts-in-the-prefill-pass.md).
`drafts_that_took_ten_times_as_long_as_expected_would_still_keep_promise_4` had been narrowed to an old stream. It now has a young one with a small `max_tokens` too, and its original case is
`drafts_that_took_ten_times_as_long_would_keep_promise_4_for_a_reply_that_ends_early`, which is expected to fail.

A second check found the mended `a_very_short_reply_borrows_no_slack_beyond_its_max_tokens` stricter than before. It fails without the bound by `max_tokens`, and without the fix of bug 120, which its old form does not notice.
