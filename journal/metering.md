# Charging bytes before they are spent

**The problem.** Admission counted tokens and nothing else. An independent check put 500 KB in fields that are stored and never
tokenized, and anchors grew by gigabytes in a minute. It also cut the anchors apart for 45 s under replies with log probabilities.
Each anchor's backlog was then too large for one entry of the log, so it never committed.

## What was measured
Each pattern ran for 60 or 90 s against `draftmesh up` on one 8-core VM, in a debug build with optimisation. Another key sent five
ordinary requests a second throughout. The figures are peak resident memory in MiB. A run was stopped once a node passed 3,500.

| pattern | largest anchor, before | after | gateway, before | after |
|---|---|---|---|---|
| 500 KB in `reasoning.summary`, 64 at a time | 3,500 in 28 s | 164 | 293 | 105 |
| 500 KB in a `call_id` on each turn of a chain | 3,558 in 14 s | 78 | 1,095 | 77 |
| `n: 16` with `top_logprobs: 20`, never read | 558 | 250 | 2,006 | 656 |
| 3,000 bodies of tiny JSON objects, sent slowly | 32 | 32 | 3,907 in 13 s | 559 |
| one large response, read by 2,000 stalled clients | 693 | 221 | 3,540 in 22 s | 521 |
| summaries from four keys, paced to stay under the traffic limit, with one anchor paused for 45 s | not run | 852 | not run | 132 |
| summaries, slow bodies, unread replies and 6,500 unfinished headers together | not run | 554 | not run | 726 |

Afterwards the other key had every request served, none in more than 1.2 s, and its stored response was still there. The highest
figure is the paused anchor's, which holds its old state, the snapshot's bytes and the new state at once. That is why the default
storage is only 256 MiB.

With 330 replies of 2,000 tokens and `top_logprobs: 20`, all packets to the anchors' ports were dropped for 45 s. Before, all 330
failed. Now a new request was served 0.8 s after the packets flowed again, and all 330 finished.

## Who loses a finished stream when the storage is full
| rule | what is wrong with it |
|---|---|
| the oldest stream of all, as before | one key pushes out everyone's |
| the oldest of the account that holds most | a new key can still take half of what the main application holds |
| a fixed quota for each key | the operator must set it, and one busy key cannot use an empty store |
| **the oldest of the account that asks, once it holds twice what is free** | many abused keys together leave little: each leaves a third |

These were compared by argument, and only the last was built. It is the rule by which the KV cache and a gateway's connections were
already shared. A stream younger than the grace period is never dropped, since its client may still be reading it.

Storage alone does not bound the log, because `store: false` gives the room back at once. So a gateway also limits each account's
traffic, and the log is compacted by size.

## Telling a deadly stream from bad luck
Ending a stream after N crashes of its owners also ends ordinary streams when anchors crash in quick succession, and ends those that
moved with the deadly one. A note written by the dying anchor would miss the case in which the kernel kills it for its
memory. So the leader runs an experiment (`placement/suspects.rs`), and pays for it with six crashes.

With anchors patched to abort on one seed, and restarted after 0.3 s, that request got its error 5.6 s after the first crash. The 200
streams beside it all finished. With 40 random kills in 24 s and no deadly request, all 200 finished too.

## Wrong guesses
- The ledger looked like the whole problem. Three of the five patterns that were run on the old code hurt the gateway most. It now
  keeps log probabilities encoded, and unpacks each only while writing it.
- The wait before a suspect's trial was first twice the time between its own last two crashes. That included its time in the queue
  behind other suspects, so an ordinary stream could wait for minutes. A test of repeated crashes found it.
- The backlog was first sized by its first token's number of alternatives. The stand-in gives some tokens fewer than were asked for,
  and anchors ran a quarter further ahead than intended.

## What is left
A key that sends large requests far above its traffic limit gets almost none through, because a body is charged when it is read and
the request can still be refused when it is sent on. It harms only itself.
