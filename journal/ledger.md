# The ledger

A token may reach a client only when it would survive its anchor's death, and a client may see at most a second's pause
when that happens at light load. The ledger has to provide both, without a separate database for the operator to
install.

Figures are from one 32-core machine that was busy with other work (load average 30 to 55), with three anchor
processes and a gateway on loopback, the reference cost and no peers. They are upper bounds more than timings.

## Raft inside the anchors
openraft over redb was chosen on paper, and no rival was built. etcd is a second server for a library to run,
and its usual election takes the whole second. NATS JetStream does not sync each write by default. raft-rs has
had no release since 2023. What had to be measured was whether a commit fits inside a pass, since an anchor
keeps one proposal in flight and merges the rest:

| running streams | a pass | commit, mean | commits within 16 ms | commits measured |
|---|---|---|---|---|
| 12 | about 22 ms | 3.5 ms | 99% | 207 |
| 400 | about 45 ms | 6.4 ms | 96% | 280 |
| 400, another run | about 45 ms | 8.3 ms | 83% | 318 |

It does, so commits add a few milliseconds to the first token and nothing to the time between tokens.

## A whole replica on every anchor
A gateway can then open or follow any stream through any anchor, and a survivor already holds the text that it
inherits. The price is memory, so an ended stream drops its prompt, which no resume needs. The ended streams
sit in a persistent map (imbl), which makes the state its own image with no index to rebuild.

| 60,000 ended streams of 380 tokens, and 400 running | |
|---|---|
| resident memory | 116 MB |
| taking an image, which stops commits | 0.08 ms |
| encoding it (42 MB), which does not | 204 ms |
| decoding it | 133 ms |
| applying one beat with 133 appends and a tick | 0.05 ms |

Duties and deliveries are both differences between the state and what the reader has had, not queues of events.
A slow reader costs a cursor a stream, and a replica that leaps to a snapshot misses nothing.

## Eviction is a rule of the machine
The first plan had the leader watch its own clock and propose evictions. That needs a special case for each way
in which the leader, and not the others, was the one that stalled: a pause, a lost quorum, slow disks all round.
It was dropped before it was written. Instead the leader's beats carry ticks, a tick moves the ledger's clock by
at most 100 ms, and a lease is 400 ms of that clock. An anchor is evicted only after at least four of the
leader's beats were committed with none of its own. Grace and retention run on the same clock, so an outage
abandons nothing; it also delays erasure by its own length. The clock stands still during an election, so a new
leader's first tick cuts the old leader's lease to 150 ms.

The longest gap that any client saw, in ms; each figure is one fault:

| | 12 streams, leader | 12, follower | 400, leader | 400, follower |
|---|---|---|---|---|
| SIGKILL | 650, 705, 386 | 491, 471, 482 | 5,237 | 5,629 |
| SIGSTOP | 666, 620, 689 | 673, 401, 547 | 5,920 | 4,852 |
| SIGTERM | 187, 191, 133 | 153, 97, 83 | 5,361 | 4,209 |
| SIGKILL, reading 4,096 prompt tokens a pass | | | 3,195 | 3,148 |

All 5,075 replies equalled `generate`, and no request failed. An anchor served again 0.1 to 0.5 s after it was
restarted or woken. At 400 streams the first three rows, which read 768 prompt tokens a pass, miss the limit of
5 s four times in six. SIGTERM, which has nothing to detect, is hardly better than a kill, and the last row shows
why: the time goes in reading the moved streams again. That is the planner's to cure, not the lease's: see
[failover.md](failover.md).

## Admission
A stream reserves its prompt and `max_tokens`, about 700 tokens in the benchmark, and three anchors admit what
two can cache: 1,142 such streams. A fixed quota for each key would have to exceed 600 streams for the benchmark's
one key, and two such keys would then fill the service. So a caller may hold eight times the room that is still
free, as a switch shares its buffer among ports. Alone it got 1,015 streams; a second caller then got 113.
Enough keys together can still fill the service, and are then all refused alike.

No anchor is given more than it can cache. If a dead anchor's stream fits on neither survivor, although it would
fit in their free room together, it waits for the next stream to end.

A chat's later turn returns to the anchor that ran the last one, unless that anchor has more than two streams
plus a sixteenth above the idlest. That tolerance is a guess and has not been tuned.

## What is remembered
An erased stream's id is kept for half an hour, and a private chat's digest for a day. Each such map holds at most
500,000 entries. After the hour a repeat that does not say it is resuming runs again, and yields the same text,
since a request with no seed gets a hash of its stream's id.

## An hour at the peak
One run of 57 minutes at `3c6680a`, with sleeping passes on a busy machine: 109,640 replies, none wrong or refused.

| minute | 5 | 15 | 25 | 35 | 45 | 57 |
|---|---|---|---|---|---|---|
| the largest anchor, MB resident | 126 | 200 | 249 | 271 | 295 | 309 |

A second run, of 55 minutes at `e5d2ba8`, went much the same way: 223 MB at minute 25, and 280 at the end.
Each anchor's folder stayed between 13 and 95 MB throughout. **Memory slowed, but was not flat**: it still gained 1 to 1.5 MB a
minute at the end. A third run, of 70,000 replies in a minute with free passes and a retention of 5 s, grew by 200 bytes a reply,
which is what the ids of erased streams take. Those were then kept for an hour, so they could not level off within one; it is now half
an hour. That explains 0.4 MB a minute. I put the rest down to the allocator.

**That guess was wrong.** Two runs of 90 minutes at `239b587` went side by side, one with the system's allocator and one with jemalloc. Each had
181,700 replies, none wrong or refused.

| the largest anchor, MB resident, at minute | 5 | 15 | 30 | 45 | 60 | 70 | 80 | 90 |
|---|---|---|---|---|---|---|---|---|
| the system's allocator | 134 | 174 | 196 | 203 | 207 | 206 | 208 | 207 |

With jemalloc, an anchor went up and down between 173 and 218 MB from minute 45 on, following its log, so it was not adopted. Each folder stayed between
29 and 92 MB. Memory is level once the oldest ids expire. Why the first two runs went 70 to 100 MB higher is not known; they shared the machine with
heavier work, and a heap keeps its high-water mark.

A last run, of 80 minutes at `57aecfc`, had an idle VM and spinning passes: 161,657 replies, none wrong or refused. The largest anchor held 181 MB at
minute 30, 181 at 60 and 183 at 80, and the folders again stayed between 29 and 92 MB.
