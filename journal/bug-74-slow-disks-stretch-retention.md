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
use up the retention of a reply that ended during it.

## Test
`slow_commits_do_not_stretch_the_retention`, in the ledger.
`neither_a_stall_before_a_reply_ends_nor_an_outage_after_it_uses_up_its_retention` guards against erasing too early.

## What is still open
When rounds take over 3 s, text is still kept too long: with rounds of 8 s, for more than twice the retention. Anchors stop serving
after 3 s without a commit, so counting the rest of such a round would erase replies that their clients had no chance to read.
`text_expires_on_time_when_every_round_takes_eight_seconds` shows this, and is expected to fail.

## Cost
Each round in the ledger's log, and the state, hold one more duration.

## Independent check
A round of over 3 s was left out whole, and now counts for 3 s (`text_still_expires_when_every_round_takes_over_three_seconds`). With
`--retention 10s`, a response was last read after 15 to 20 s with syncs of 0.7 to 1.4 s; with syncs of 1.7 s the cluster served only
now and then, and the response was still read after about 50 s, before this change and after it.
