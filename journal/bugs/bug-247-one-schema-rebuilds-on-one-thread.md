# Bug 247: honest replies that share one schema rebuilt on one thread

## How it showed
An independent check of [bug 185](bug-185-new-costly-replies-delay-a-rebuild.md) had one key run many replies with one schema on three real anchors, and killed an anchor.
The machine had about six runnable threads for each core. The two programs ran side by side, and their tokens were the same.

| replies | median of their longest pauses before that fix, s | with it, s | longest pause before that fix, s | with it, s |
|---|---|---|---|---|
| 90, with an ordinary schema | 0.1 | 0.1 | 0.3 | 0.3 |
| 30, with a schema that overruns | 1.6 | 2.2 | 2.9 | 4.4 |
| 60, with that schema | 4.8 | 7.1 | 8.6 | 15.5 |

Two more runs with 60 replies gave medians of 3.9 and 3.6 s before, and 5.4 s both times with it. A failover alone does no harm, since replaying a reply is not an overrun.

## Cause
One grammar could use only one of the two threads for replies that have overrun, even if no other grammar wanted the second.

## Fix
A grammar is held to one thread only while another grammar of its account wants one, and for 2 s afterwards. That time covers the gaps between a reply's tokens.

In one run of the 60 replies, the median was then 4.5 s, against 4.3 s before the fix of bug 185. The longest pause was 9.3 s, against 6.4.

## Test
- `replies_that_share_their_accounts_only_costly_grammar_rebuild_two_at_a_time`
- `replies_that_share_their_accounts_only_costly_grammar_keep_their_places_in_the_queue`

## Cost
A reply with another schema could wait for one call to end when it begins to rebuild. Beside 30 replies of one very costly schema, such a reply took 23 s and paused once for 6.6 s, against 11 s and 0.2 s.
So the test by which it got a thread at once was expected to fail, until [such a reply could borrow a thread](bug-185-new-costly-replies-delay-a-rebuild.md#fix-for-the-wait-for-one-call).

## Independent check
The fix had missed a case. At each turn of a grammar, its other replies went behind all the account's ordinary ones, even if it was the only costly grammar. They now keep their places in that case.

The test of getting a thread at once had been replaced with a weaker one. It was not wrong, since the wait breaks L15, so it is back.

A search of 2,000 seeds ran the order of turns alone in simulated time, with up to 61 replies and five grammars. Every reply ended, and no turn was left over.
No wait was longer than 0.7 s for each reply in the account, with calls of up to 1.2 s.

On real anchors, 58 replies with one schema ran beside two with another salt. Their tokens were the same as before the fix of bug 185. The median reply took 120 s against 102, and its longest pause was 5.7 s against 4.4.
That was one run, with eight runnable threads for each core. The turns by grammar were kept, because they can at worst halve the threads of honest replies, and they cut the delay from one costly schema from over 140 s to 23.
