# Bug 113: at peak, the shortest replies were slower with peers than with none

For short replies among long ones, it came with the fixes made since efa2275. Where every reply is short it was older, and had another fix.

## How it showed
An independent check timed whole replies of 8 to 400 tokens at peak, from when each request was sent. The two programs ran side by side on one machine, with one seed.

| program | peers | ms a token at p50 | ms a token at p99 |
|---|---|---|---|
| efa2275 | 600 | 36.4 | 47.3 |
| efa2275 | none | 42.4 | 50.6 |
| 484d05b | 600 | 38.5 | 51.8 |
| 484d05b | none | 44.5 | 48.4 |

An earlier run, of 91773a6 on a busier machine, gave 55.6 against 48.9 at p99. The slowest hundredth of the replies had 8 to 21 tokens.
Those of 48 tokens or more still gained at p99, with 42 ms against 48.

## Cause
It came between c6df0f6, which gave 48.2 against 54.2 at p99 with the same seed, and 91773a6. The fixes for [bug 70](bug-70-private-chats-and-selective-peers.md) and [bug 71](bug-71-short-replies.md) are among
those commits. They are the likely cause, since they allow a short reply only shallow drafts and little slack.

## Fix
A peer's draft was no deeper than an eighth of the reply's `max_tokens`. A short reply among long ones therefore bore everyone's drafts, and got hardly any. The limit is there to keep hostile peers from
bringing prompts sooner, and rushing a few short replies brings hardly any. So the depth now follows the mean `max_tokens` of the anchor's requests, if that is more.
The later part of the fix for bug 71 came with it, and keeps peers' drafts from taking slack that a young stream has not earned.

In rehearsals of the load above, whole replies at p99 took 1.12 and 0.99 times as long as with no peers before, for two seeds. For ten seeds they now take 0.90 to 0.96 times as long.

## Where every reply is short
With 400 clients that all ask for 16 tokens, about four fifths of each pass is prefill. Every reply then takes nearly the same time with no peers: 170 ms a token at p50, and 183 at p99.
Peers lower the median by 7 to 15%, but not evenly. Replies that end sooner bring their clients' next prompts sooner, and a stream whose drafts miss bears those prompts with no gain.
With that fix alone, two seeds gave 1.03 and 1.10 times at p99, and 1.02 and 1.08 with the anchor's own drafts on. That is within promise 4, but it is not faster.

The fix of [bug 244](bug-244-anchor-takes-up-drafting-too-late.md) mended this too, since it lets a stream that those prompts have put out of slack catch up by its peers' drafts. Five seeds that gave 1.02 to 1.11 at p99 now give 0.88 to 0.93.
Three seeds gave 0.91 to 0.97 with the anchor's own drafts on, and three gave 0.91 to 0.93 for replies of 8 tokens. This part has had no independent check.

## Test
- `short_replies_among_long_ones_gain_from_peers_at_the_peak`
- `a_peers_draft_for_a_short_reply_is_shallow_only_where_most_replies_are_short`
- `peers_slow_none_of_the_shortest_replies_at_the_peak`, whose load gave 1.11 at efa2275 too.

## Cost
In the mixed load, peers now lower the median by 11%, where it was 13%.

## Independent check
Three more seeds of the mixed load gave 0.90 to 0.93 for whole replies at p99. With `selective` peers, which could abuse the deeper drafts, three seeds gave 0.93 to 0.96.
The load that showed the bug has been run again only in virtual time.
