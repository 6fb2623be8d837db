# After a failover: read again, or keep a standby warm

**The problem.** When an anchor dies at `peak`, its 133 streams' caches die with it. Each survivor must
read some 36,000 tokens, which is 2.3 s of passes. At the baseline that was done 768 tokens a pass, in
a queue with new prompts, and the longest gap was 5.9 to 6.8 s.

The rival designs were built in `977b92a` and removed in `212fecc`.

## A warm standby

A second anchor read each stream as it grew, 32 tokens at a time, and was charged for it. This was
built into the engine and rehearsed (two seeds, with 0.6 s allowed for noticing the death). It lost by
so much that it was never wired to the ledger.

| rehearsed, `peak` | speed-up with no failure, p50 / p99 | longest gap in a failover |
|---|---|---|
| **read again** | **1.47 / 1.45** | 3.7 s |
| warm standby | 1.01 / 0.97 | 0.9 s |

Reading every token twice costs all that the mesh gains, all evening, to shorten a rare pause.

## How to read again

Each pass pays 21 ms and the context of 200 streams whatever it reads, so recovery should take few
passes. While any moved stream is unread, a pass carries no drafts and reads for up to `recovery_ms`.
That is also how long the survivors' own streams stall, so it stays well under a second.

| real, one run each | median gap of moved streams | longest gap |
|---|---|---|
| baseline | 2.0–2.1 s | 5.9–6.8 s |
| **shortest first** (three runs) | **1.3–1.9 s** | 3.2–3.6 s |
| longest first | 2.6 s | 3.5 s |
| a little of each in every pass | 2.6 s | 3.0 s |

The longest gap is the total work, and the order cannot change it: it varies from run to run with how
much text the dead anchor held (rehearsed on the same texts, all three orders gave 3.66 to 3.67 s).
Shortest first brings most patrons back a second sooner.

## When faults come close together

**The problem.** One `chaos` run in fifteen at `peak` broke the limit of 5 s, when an anchor was stopped 2.8 s after all
three had been down. A failure that rare cannot show whether a fix works, so the faults were narrowed to those that
matter: `chaos --load peak --erasure-wait 0s` with the kinds below, 30 or 36 faults a run, 2 to 4 s apart, each run on an
8-core VM. That made it fail twice in six, and the histories showed four causes.

1. After an outage every anchor has 6 s of its own text to read. A stream that had been read, and then lost its anchor,
   queued behind the rest of that.
2. A stream that moved twice began its wait afresh at the second anchor, behind streams that had waited less.
3. SIGTERM moved all 133 streams at once, exactly as a crash does, though the anchor was there to run them.
4. An anchor could come to hold two thirds of all text, by helping another to read when it already held half. Its death
   then took 4.6 to 4.9 s by itself.

Each figure is the longest gap, in seconds, that no outage excuses.

| seed | `--faults`, `--rounds` | `239b587` | 1 to 3 mended, `d0d150c` | and 4, `27ff079` |
|---|---|---|---|---|
| 1200 | blackout,kill,terminate, 12 | **5.83** | 4.47 | 4.86 |
| 1201 | the same | **5.17** | 4.23 | 4.15 |
| 1202 | blackout,kill, 18 | 4.55 | 4.46 | 4.16 |
| 1203 | the same | 4.58 | 4.70 | 3.99 |
| 1204 | kill,pause,isolate,lose-quorum,amnesia, 6 | 4.59 | 4.60 | 4.44 |
| 1205 | the same | 4.86 | 4.16 | 4.24 |
| | the median at a SIGTERM | 3.5 | under 0.9 | under 0.9 |

**What was built.** The ledger keeps the time at which each stream fell silent, through any number of moves, and whether
that was in an outage. An anchor reads a failover's streams first, oldest first, and an outage's last. So a client that has
sat through an outage may wait longer so that another is not interrupted twice for long; only the second kind of pause has a
promised bound. A stopping anchor gives up one stream a tick, as a drained one does. An anchor that holds too much is given
no one's reading, and any anchor with time to spare relieves it.

**Options not taken.**
- *Shortest first, with no ageing*, would have mended the first cause with no change to the ledger, and made the second worse:
  what one failover had left unread would wait for all of the next.
- *Calling every unnoticed restart an outage* is simpler than waiting for a second anchor to restart. But an anchor is back in
  0.2 s, well within its lease, so one short kill would often be taken for an outage, and its streams would lose their bound.

**What is left.** The 4.86 and 4.47 of seed 1200 are not failovers. In the first, which was traced, a client had hung up just as the
outage began, came back 6 ms after it ended, got two tokens from before it, and then waited for its stream to be read. The checker rightly
knows nothing of that, and such a wait could pass 5 s. The other figures are the death of an anchor that still held nearly half of all text,
2 to 4 s after another had returned. The returning one is then reading nearly every new prompt, so it cannot take text much faster.
