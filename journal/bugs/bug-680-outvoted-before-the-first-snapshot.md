# Bug 680: a faulty release was outvoted over and over in a new ledger's first minutes

## How it showed
It was a known issue. The anchor emptied its disk every few seconds.

## Cause
Until the leader's first compaction, Raft sends an empty replica the whole log and no snapshot, so the replica repeated its mistake.

## Fix
A leader that has no snapshot takes one as soon as some member differs from a confirmed digest. The replica may be back before that is stored, and is then outvoted once more. Until its first snapshot, a leader asks every member for each digest.

## Test
`a_faulty_release_is_not_outvoted_over_and_over_before_the_first_snapshot`.
