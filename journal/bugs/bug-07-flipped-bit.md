# Bug 7: with `--trust-disk`, one flipped bit lost committed entries

## How it showed
An independent check cut all power, flipped one bit of the last entry that a follower had acknowledged, and started it with the anchor
that was behind. The two resumed without the entry, and the leader, whose disk was good, then dropped it too.

## Cause
redb takes a bad checksum in its newest commit for a write that was cut short, and opens the commit before without an error. The disk
still said that it had caught up, so it was trusted.

## Fix
With `--trust-disk`, the writer follows each commit with an empty one before anything is acknowledged. Both commits that redb can open
then hold the same data. Damage to that data fails both, and is reported as corruption, so the anchor waits for all the voters. Damage to the header
that chooses between the two commits loses nothing. Every start repeats the last commit too, in case the previous run stopped between
the two, or ran without the flag.

## Test
`a_trusted_disk_loses_no_commit_to_a_flipped_bit` flips every bit of redb's header, and then one of the last entry.

## Cost
With `--trust-disk`, each commit takes two syncs in place of one, so the disk's share of a token's delay doubles. That was not
measured on a real disk. Without the flag, the only cost is one more sync at each start.

## Independent check
About 4,100 single bits were flipped throughout two logs and a snapshot. Each was either reported as corruption or changed nothing that was read.
