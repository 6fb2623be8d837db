# Bug 231 (open): where commits take seconds, a stream that no one reads still stops late

It is left from [bug 194](bug-194-slow-disks-stretch-the-grace.md). No token is wrong or lost. One of its two cases is fixed.

## How it shows
A stream with an `Idempotency-Key` ran for more than 5 s beyond `--grace` after its client had left, in two cases:

- Fixed: commits took over 100 ms, and the leader had restarted since the client left. The stream could then stop up to one grace late.
- Open: commits take seconds. The decision to stop is itself a few commits late, and rounds of 3 s or more use up only 100 ms of the grace each.

## Cause
The notes by which slow rounds are counted were kept in each anchor's memory. A round of 3 s is not counted at all, since it may be an outage, during which no client can come back.

## Fix
The notes are now part of the replicated state (`state/grace_backstop.rs`), so a restart or a snapshot loses none. Each round gives the leader's grace, and the state drops the notes that are older than that needs.
The leader reads them against its own grace, so a predecessor with a shorter one can only make a stream stop late.

## What was tried for the open case
Rounds of 3 s or more were counted in four ways, each of which was taken out. With rounds of 3 s and a grace of 30 s, the stream must stop within 35 s.

| long rounds that were counted | it stopped after | the search with outages |
|---|---|---|
| those that follow three slow rounds | 48 s | stopped a stream after 29 s of service |
| those that follow one slow round | 42 s | stopped one after 23 s |
| all | 42 s | stopped one after 22 s |
| all, with no allowance for the client's own commit | 39 s | stopped one after 22 s |

So each takes the reply from a client that returns in time, and none meets the limit. Telling a slow commit from an outage would not meet it either. The ledger hears a commit late that a client has left,
can date that only to within a round, and needs a further commit to stop the stream. Such rounds also are outages in practice: with [1.7 s or more added to each sync](bug-74-slow-disks-stretch-retention.md#test), no anchor served for most of the time.

Counting only the rounds in which heartbeats were committed, as the fix of [bug 390](bug-390-slow-commits-stretch-a-lease.md) does, was not built. It can count no more than all rounds, and that already misses the limit.

## Test
`a_stream_stops_on_time_on_slow_disks_although_the_leader_has_just_restarted` was expected to fail, and now passes unchanged. `a_leader_with_a_longer_grace_does_not_go_by_the_notes_of_a_shorter_one` and
`no_mix_of_stalls_elections_and_restarts_shortens_the_grace` guard against stopping too early. `a_stream_stops_on_time_although_every_commit_takes_seconds` is still expected to fail.

## Cost
Each round in the log holds one more duration, and the state holds four notes for each second of the grace.

## Independent check
No stream was found to stop early. The search with stalls, elections and restarts was run for 3,000 seeds, with the state also replaced by its own snapshot at random.
By reading, a forced recovery takes the notes and the streams' dates from the same copy, so they still agree. Neither that nor slow disks were tried with real processes.
The check found that the notes' checksum made rounds slow under a very long grace, which was [bug 346](bug-346-long-grace-slows-every-round.md).
