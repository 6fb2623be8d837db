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
