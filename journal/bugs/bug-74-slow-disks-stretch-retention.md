# Bug 74: on slow disks, text was kept four times as long as `--retention`

## How it showed
An independent check made every sync take 250 ms longer. With `--retention 10s`, a response could still be read after 44 s.

## Cause
Records expired by the ledger's clock, which a round of the leader moves by 100 ms at most, however long its commit took.
That limit keeps slow commits from making anchors look dead.

## Fix
Records now expire by a second clock, which also counts the rest of each slow round (`placement/retention_clock.rs`). It
leaves out a leader's first round and what any round takes beyond 3 s, since those are elections and outages. The leader learns the
length of a round only afterwards, so it keeps records longer by twice the longest recent overrun. A stall therefore does not
use up the retention of a reply that ended during it, since [bug 152](bug-152-text-erased-early-after-a-stall.md) was fixed.

With syncs of over 1.5 s, leaders come and go, the cluster serves only now and then, and that clock still stood nearly still. So each anchor also times the rounds that it applies,
whoever leads, and notes when the clock passed each reading (`placement/retention_backstop.rs`). The leader erases what had ended by a reading that it saw a whole retention ago, which
cannot be too early. A long wait counts, for up to 30 s, only if the round before it took a second or more. Any other is an outage.

## Test
`slow_commits_do_not_stretch_the_retention`, in the ledger.
`neither_a_stall_before_a_reply_ends_nor_an_outage_after_it_uses_up_its_retention` guards against erasing too early.
`text_expires_on_time_when_every_round_takes_eight_seconds` and `text_expires_on_time_and_no_sooner_when_each_slow_round_has_a_new_leader` cover the slowest disks, and
`outages_with_a_moment_of_service_between_them_use_up_no_retention` guards those.

An erasure must itself be committed, so it comes a few rounds late. That delay does not grow with the retention. With real processes, a response was last read after:

| added to each sync | `--retention 10s`, without the backstop | `--retention 10s` | `--retention 60s` |
|---|---|---|---|
| 1.2 s | 32 s | 18 s | 68 s |
| 1.7 s | still kept after 75 s | 43 s | 87 s |
| 2.5 s | still kept after 75 s | 44 s | 91 s |
| 4 s | still kept after 75 s | 61 s | 109 s |

Each figure is one run. In the last three rows, no anchor served for most of the time.

## Cost
Each round in the ledger's log, and the state, hold one more duration. On disks so slow that the cluster serves only now and then, the retention runs between those moments too.

## Independent check
A round of over 3 s was left out whole, and now counts for 3 s (`text_still_expires_when_every_round_takes_over_three_seconds`). With
`--retention 10s`, a response was last read after 15 to 20 s with syncs of 0.7 to 1.4 s; with syncs of 1.7 s the cluster served only
now and then, and the response was still read after about 50 s, before this change and after it. That led to the backstop.

A second check looked for text that is erased early. It found no way for the backstop to do so, and the backstop's two tests fail without it. But the allowance for a stall could be lost, which was
[bug 152](bug-152-text-erased-early-after-a-stall.md). The case that first showed this bug now gives 12 s. Grace periods run by the ledger's own clock, which this fix leaves alone.
