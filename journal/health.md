# Partly failed anchors, dead leaders, and replicas that differ

## Heartbeats prove little
An independent check blocked the leader's inbound port, or dropped only its packets over 1,400 bytes. Its heartbeats still arrived, so it was
never replaced, nothing was served, and every anchor said that it was serving. Three things now cover that.

- **Links are padded.** The handshake, and a frame every 250 ms, carry 2 KB, as IS-IS pads its hellos. A path that drops large packets
  then fails outright, for gateways too, and is handled like any cut. Without this such an anchor would pass every test between long
  messages, be given streams, and fail again. It costs 8 KB/s in each direction of a link.
- **Every replica pings the leader** ten times a second, on the link that its proposals take. It serves only while it is answered, and
  applies as far as the answer said within a second. A leader that has committed nothing for 1.5 s does not answer.
- **A leader steps aside**, by falling silent for 2 s, if it cannot commit or most voters have not called it for 0.6 s. It does so only
  if the other voters that follow it are a majority by themselves.

Not built: having followers ignore a leader that they cannot call. One follower's own fault would then cost the leader an acknowledgement that
it may need, and a follower that is being sent a large snapshot cannot tell that from a stall. Nor does the leader use a leadership transfer,
which waits for a follower to have the very entries that may not be getting through.

## A refused connection is not silence
The lease of 300 ms is the longest stall that causes no election, so it was not shortened. But a process that dies closes its links, and its
port then refuses. A follower whose link closes dials again at once. If that is refused, and a heartbeat has been missed, it gives up the lease
and sends pre-votes. The same evidence lets the leader evict an anchor without waiting. A wrong guess costs nothing unless most voters share it.

Simulated, under load, from the fault until both other replicas have committed again, in ms:

| the leader | 0.1 | now |
|---|---|---|
| is killed (least, median and most of 20 seeds) | 323, 341, 368 | 70, 80, 101 |
| loses power, is paused or is cut off (the same) | 323, 341, 368 | 325, 345, 382 |
| has its port blocked (3 seeds) | never | 920 to 955 |
| cannot send large packets | never | 360 to 487 |
| cannot receive them | never | 576 to 653 |

## With real processes
`scripts/kernel-faults` puts each anchor in a network namespace and drops packets with nftables, under the 400 clients of `chaos load`, with no peers.
The longest gap that any client saw, in ms, on a 32-core machine with a load average of 30 to 90. The first run was before evictions used refused
connections. Neither run broke a rule, in 1.9 and 2.3 million tokens.

| fault | on the leader | on a follower |
|---|---|---|
| inbound port blocked | 1,401; 1,427 | 1,439; 605 |
| large packets out dropped | 1,298; 1,742 | 1,218; 710 |
| large packets in dropped | 1,069; 1,245 | 679; 519 |
| killed | 1,448; 607 | 857; 535 |
| unplugged (second run only) | 635 | 501 |

With one anchor dead for 15 s, the other two were killed in turn. Service was back 1.7, 1.4, 1.2 and 0.9 s after each was started again.

Five runs of `bench failover` killed the leader, with peers, on the same machine at a load average of 70 to 150. The longest gaps were 0.59, 0.88,
1.01, 1.09 and 1.43 s, and for streams that did not move 0.30 to 0.50 s. They show that it works, and not how fast an idle machine is.

## Comparing digests
A rolling upgrade once left replicas with different states and equal logs, and nothing noticed. Every blank entry is now a checkpoint, and the
leader logs one every 2 s, or every 50 digests' time if that is longer. A replica hashes the encoding of a cheap copy of its state, on another thread,
and compares it with the leader's; if they differ, with every voter's. A running digest kept inside `apply` would notice sooner, but would miss whatever
it did not fold in, such as damaged memory. So a replica can serve from a wrong state for one interval: 2 s, and about 10 s with a ledger of 40 MB.

With two voters there is no majority. At first the leader's state stood, right or wrong. An outside check corrupted the leader: the other voter discarded its
good copy, and the third anchor was outvoted when it returned. Asking the learners to break the tie would not help, since the third is dead when this
happens, and may come back with the leader's snapshot. But each voter has a second witness, which is its own disk: the last snapshot is minutes old, and
the check runs every 2 s. So in a tie both restart and replay their logs, once. If they still differ, they log that and the operator chooses.
Since [bug 163](bugs/bug-163-two-voters-that-differ-both-serve.md), neither serves meanwhile.

## An anchor that stores entries is not dead
Healthy anchors were evicted three times with a real model on three VMs, and once among 30 anchors. Each wrong eviction moves the anchor's streams,
and made a pause of up to 2.3 s. We had put it down to a change of leader or of members. The anchors' logs show something else:

| run | what else was happening | the evicted anchor |
|---|---|---|
| real model | the leader had been killed 0.45 s earlier | was one of the two that were left |
| real model | the leader had been killed 1.8 s earlier | was one of the two that were left |
| real model | a frozen anchor had just woken | logged that one of its links to the leader had gone silent |
| 30 anchors | no fault; anchors sent up to 7.8 Gbit/s of KV copies | applied its own eviction, and joined again 0.2 s later |

When two anchors are left, every commit needs both. So in the first two cases the anchor stored every round in which the leader counted it as silent, and
then the entry that evicted it. The detector's only input was the anchor's heartbeats, and those travel on one TCP connection, which the anchor dials. The leader's entries
travel on another. Two losses of one segment stall a connection for 600 ms, and the lease is 400. The logs do not say why the heartbeats were late in each
case. Lost packets are the likeliest cause, since every case came while much of a KV cache was being copied.

| option | verdict |
|---|---|
| a longer lease for a while after an election | not built: it would have covered one case of four, and slows a second failover |
| send each heartbeat on two connections | not built: heartbeats carry the tokens, so it doubles the log's traffic |
| wait for an anchor that answers Raft's heartbeats | not built: an anchor whose disk has hung answers those too, and must be replaced within a second |
| **wait up to 1 s for an anchor that has stored an entry in the last 200 ms** | chosen |

An anchor that is dead, paused or cut off stores nothing, so it is evicted as soon as before. One failure is slower: an anchor that cannot dial the leader, while
the leader can still dial it, is evicted after 1 s and not 0.4. That is a partial failure, for which the limit is 5 s.

`crates/anchor/tests/gateways/evictions.rs` stalls only the connections that a follower has dialled, for 600 ms. Before the change the follower was evicted after 393 ms.
The runs on VMs have not been repeated. If all of an anchor's traffic stalls for 400 ms, as may have happened among the 30, it is still evicted.
