# What a peer can cost an anchor

## The problem
Peers are untrusted and there are thousands. Their sockets share a runtime with the ledger's heartbeats, so a peer that
wastes an anchor's CPU time could get it evicted. That is as dangerous as filling its memory.

## The choices
- **Throttle by not reading.** Messages, reads and bytes each have a price in time, and a peer may owe a quarter
  of a second. A flood piles up in the flooder's own buffers, its pongs queue behind it, and it is dropped as
  unresponsive.
- **A ping carries the count of bytes sent before it.** A peer that never reads can still send pongs. It cannot
  send that one, unless nothing is piling up for it.
- **Limits for each peer were not enough.** We first had only those, and thought them sufficient until we ran
  the attacks below. Now all peers also share one limit, and bytes that never become a message are capped.

The cores that a whole anchor used, with no streams, on a shared machine, over the first 10 s:

| peers | limits for each peer only | with the shared limit and the cap |
|---|---|---|
| 200 sending endless empty fragments | 1.58 | 0.41 |
| 1,200 of them | not run | 1.03 |
| 1,200 sending 200 large drafts a second | 1.80, 112 MB | 1.44, 37 MB |

The shared limit was first behind a mutex. An atomic measured the same (0.32 cores either way, in the run
below), and was kept because it has no holder to be descheduled.

## What honest load costs
800 peers and 25,000 messages a second took 0.27 to 0.39 of a core and about 20 MB, counting the stand-in pass
loop of `crates/lab/examples/peer_sockets.rs` (kept at commit 9f69e83). Under `fleet-all-bad.json`, memory there stayed between 15 and
17 MB for two minutes.

After an anchor with 2,400 peers was paused for 4 s, all were back within 6 s of its waking. The real peer among
them noticed the silence after 2.7 s.

## What is not bounded
At first an anchor took 1,024 handshakes at once, for 3 s each, and anyone who could reach the port could hold them
all open with no join token. Now it takes 2,048, and a newcomer displaces the longest waiter from the address that has
most. More than 2,000 connections a second still delay honest peers' joining. Peers that have joined are not affected.
