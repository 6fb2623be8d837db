# After a failover: read again, or keep a standby warm

**The problem.** When an anchor dies at `peak`, its 133 streams' caches die with it. Each survivor must prefill some
36,000 tokens, which is 2.3 s of passes. At the baseline that was done 768 tokens a pass, in a queue with new prompts,
and the longest gap was 5.9 to 6.8 s.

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

The 4.86 and 4.47 of seed 1200 are not failovers. In the first, which was traced, a client had hung up just as the outage began, came back
6 ms after it ended, got two tokens from before it, and then waited for its stream to be read. That is the outage's own pause.

## No orderly stop may heap streams on one anchor

An independent check then broke the limit twice more, at 107% of `peak`, by stopping two anchors and killing the third 1 to 3 s after they
were back. A pause is about 0.6 s, and a second for each 27,000 tokens that the lost anchor held; so half of all text takes 4.5 s, and no
more than that may ever be left on one anchor.

| the longest gap, in seconds | as above | `16047db` | `57aecfc` | `131e03f` |
|---|---|---|---|---|
| two stopped together | **5.89** | **5.58**, 4.93, 4.78 | 4.90, 4.94 | 4.60, 4.59, 4.62 |
| two restarted in turn | **5.03** | **5.57**, **5.58**, **5.59** | 4.10, 4.23, 4.33 | 4.22 |

- **Together**, both had handed everything to the third. Now they keep their streams when no standby would be left (`16047db`). That was not
  enough, because the one that rejoined a moment later was evicted, so they are also waited for longer (`131e03f`).
- **In turn**, the second had shared its streams between one anchor that held nothing and one that held half. Now each stream waits for the
  anchor that holds least (`16047db`). *That made it worse:* the emptiest is busy with every new prompt, so after the 5 s that a hand-over
  was allowed, half was left, and was dumped on both. I had guessed that the choice of heir was the fault; a timeline of what each anchor held showed
  that it was the deadline. It is now 12 s (`57aecfc`). A lone stop takes 4 to 6 s, and the second of two takes 7 to 9.
- With `57aecfc` came three small margins, which were not measured apart. A pass that reads only an outage's text is half as long, since a
  failover must wait it out. New prompts give up their 7% of a pass while a failover is close to the limit. And an anchor helps another to
  read only up to 16,000 tokens over its share.

At `131e03f` seeds 1200, 1203 and 1204 above gave 3.61, 3.92 and 4.19, and seed 1105 gave 4.36.

## Three crashes in turn

A crash cannot be paced. If a second anchor crashes just after the first has returned, the third holds two thirds of all text for some seconds.
So one was killed for 6 s, the next for 1.4 s, and then the third, each 2 s after all served again, seven times a run, at 107% of `peak`.

| the longest gap, in seconds | at the second crash | at the third |
|---|---|---|
| `131e03f` | 3.66, 3.54, 3.63 | **5.16**, **5.23**, **5.18** |
| the one that returns takes its reading from the fullest (`e95bada`) | 4.10, 4.04, 4.11 | 4.94, 4.87, 4.80 |

That spends half a second of the second pause, which has it to spare, on the third.

**What is left.** With no time at all between one anchor's return and the next crash, gaps reached 6.1 s ([chaos.md](chaos.md)). The last anchor then
holds some 160,000 tokens, and two heirs need 5 s for those at the reference cost even with nothing else to do. Only a warm standby would avoid it.
The limit of 5 s is for the usual third of the streams, and holds up to a little over half. [That was cured later](crashes-in-turn.md).
