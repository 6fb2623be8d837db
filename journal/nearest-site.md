# Fewer round trips before a first token

## The problem
Sites 20 ms apart may add 100 ms to the median first token. With the directory across those sites too, they [added 134 to 147](cells-at-scale.md#the-first-token).

## The count
A message between two machines crosses sites two times in three. A request with no `Idempotency-Key` already made no claim. It still needs one linearizable read in the directory, or a private chat's next turn could go to peers.

| step, in round trips | before | now | the least |
|---|---|---|---|
| to a node of the directory, and back | 2/3 | 0 | 0 |
| the read there | 5/3 | 1 | 1 |
| to an anchor, and on to the cell's leader | 2/3 | 1/3 | 1/3 |
| the leader waits for its round in flight | 1/2 | 1/2 | 0 |
| the admission is committed, and the owner hears of it | 4/3 | 4/3 | 4/3 |
| the token goes to the leader, and is committed | 4/3 | 4/3 | 4/3 |
| to an anchor, and on to the gateway | 4/9 | 1/3 | 1/3 |
| in all | 6.6 | 4.8 | 4.3 |

A request with a key commits a claim in place of the read, which takes 2/3 of a round trip more.

## Two changes
- **A gateway asks the nearest site first, and has it send the backup of each stream.** Links already measured their round trips, so no flag or message is new. Asking the leader would have saved as much in a cell,
  but one anchor would then tokenize everything, and the second change would gain nothing.
- **A follower among three voters reads in one round trip.** It sends its ballot with the question. If the leader has the same, the two are a quorum, and no heartbeats are needed.

These are mean waits for a reply of one token, in simulated time, from `anchor/tests/cells/sites.rs`. Temporary switches turned each change off.

| | with no distance, ms | 20 ms apart | added |
|---|---|---|---|
| neither | 33 | 161 | 128 |
| the nearest site alone | 32 | 140 | 108 |
| the shorter read alone | 33 | 142 | 110 |
| both | 32 | 119 | 88 |

[Real machines](cells-at-scale-again.md) add their own delays. With the test for a quorum taken out, `replication/tests/scenarios/reads.rs` sees a stale read. With the comparison of ballots taken out it does not.
That comparison matters only in the moment between a follower's vote and its noticing that its leader has changed, so it rests on the argument alone.

## Not built
| | saves | why not |
|---|---|---|
| Read under the leader's lease. | 1/3 | A chat's privacy would depend on clocks. |
| Admit requests beside the round in flight. | 1/2 | Every limit would have to count decisions that are not yet applied. |

The read of the privacy now overlaps the admission, which [saves one more round trip](pending-levels.md).
