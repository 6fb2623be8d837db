# An independent check of the new ledger

The ledger was redesigned so that [streams run to their end](streams-run-to-their-end.md), [two ledgers are never reconciled](two-ledgers.md),
[only the ledger changes keys](keys.md) and [a snapshot needs two replicas](confirmed-snapshots.md). An independent check then recorded clients while nodes failed under
load, and tested the record against the promises. The method and the rules were those of [the earlier checks](check-after-the-fixes.md), unchanged.
[verdicts.md](bugs/verdicts.md) explains the promises' ids.

## What was promised, and what tested it
| promise | scenarios |
|---|---|
| Every token is the one that `draftmesh generate` gives, and arrives once, in order | all with load |
| No confirmed token, response, erasure, key, revocation or page setting is lost, whatever is killed, paused, cut off, wiped or restored | `overlap`, `storm`, `long_faults`, `brief_overlap` |
| A stream with an `Idempotency-Key` runs to its end, and only a repeat reads an unstored response | `requests`, and the added clients |
| A recovery from two sound disks loses nothing, even if it is interrupted | `overlap` with recoveries, `two_return`, `broken_recovery` |
| A ledger that serves goes on beside a rival, and `anchors choose` keeps it whole | `split` |
| Expired text leaves every disk | those with a retention of 25 s |
| Pauses stay within their limits, and overload only refuses | `brief`, `solo`, `partial_failures`, `overload` |
| An outage confirms nothing, and `/health` shows it within 3 s | all with outages, and `woken` |

The existing scenarios needed no change to their set-up. Four were added, and ran with two added kinds of client.

- One client breaks off a response with `store: false` and repeats it. The other hangs up on a chat and resumes it 40 s later.
- `broken_recovery` cuts the survivors' power within half a second of a recovery's start. Then all three anchors return, or any two are recovered again.
- `split` recovers one cut-off anchor alone, where no client reaches it, and then chooses the other two's ledger.
- `woken` pauses every server, and lets the gateways go on before a quorum does.
- A second control runs `anchors recover` after each power cut.

## The runs
All were release builds, on one machine of 32 cores that other work shared. Apart from the controls and one run of 5c974819, there were 32 runs, with 117,436 streams,
19.7 million tokens and 1,411 faults. No token was wrong, lost or repeated, and nothing that had been confirmed was lost. Seeds 8120 and 8123 were repeated to check a fix.
A seed fixes the faults, but not the processes' timing.

| commit | scenario | seed | tokens | faults | load average | verdict |
|---|---|---|---|---|---|---|
| 1245ecef | `control` | 8101 | 36,678 | 2 | 59 to 103 | 56 breaches, as it must |
| 1245ecef | `control`, with a recovery (added) | 8112 | 77,235 | 2 | 191 to 217 | 1,106 breaches, as it must |
| 1245ecef | `requests` | 8102 | 0 | 1 | 83 to 213 | held |
| 1245ecef | `overlap` | 8103 | 522,870 | 40 | 63 to 103 | held |
| 1245ecef | `storm` | 8104 | 425,462 | 215 | 61 to 103 | held |
| 1245ecef | `storm`, retention 25 s | 8105 | 399,205 | 213 | 59 to 207 | held |
| 1245ecef | `long_faults` | 8106 | 688,956 | 7 | 119 to 217 | held |
| 1245ecef | `brief` | 8114 | 2,182,656 | 4 | 92 to 194 | held |
| 1245ecef | `overlap`, with recoveries | 8107 | 610,639 | 23 | 59 to 103 | held |
| 1245ecef | `overlap`, with recoveries | 8108 | 429,501 | 31 | 59 to 114 | held |
| 1245ecef | `overlap`, with recoveries | 8109 | 498,061 | 37 | 63 to 162 | held |
| 1245ecef | `solo` | 8117 | 405,564 | 19 | 92 to 167 | 1 of A3 |
| 1245ecef | `partial_failures` | 8118 | 641,174 | 11 | 92 to 167 | held |
| 1245ecef | `second_failure` | 8113 | 207,808 | 4 | 166 to 208 | 1 of A12 |
| 1245ecef | `two_return` | 8116 | 940,731 | 2 | 92 to 167 | 2 of A12 |
| 1245ecef | `overload` | 8119 | 1,359,643 | 3 | 100 to 167 | held |
| 1245ecef | `brief_overlap` | 8120 | 1,277,406 | 33 | 107 to 208 | 7 of A9 |
| 1245ecef | `overlap`, with the added clients | 8115 | 552,204 | 45 | 107 to 208 | held |
| 1245ecef | `broken_recovery` (added) | 8110 | 202,112 | 14 | 113 to 217 | held |
| 1245ecef | `broken_recovery`, retention 25 s (added) | 8121 | 205,101 | 14 | 74 to 147 | held |
| 1245ecef | `split` (added) | 8111 | 411,607 | 9 | 166 to 217 | held |
| 1245ecef | `storm`, with recoveries, old disks, the added clients and retention 25 s | 8122 | 363,242 | 128 | 74 to 130 | held |
| 1245ecef | `woken` (added) | 8123 | 68,968 | 6 | 84 to 94 | 14 of A9 |
| 5c974819 | `woken` (added) | 8123 | 71,399 | 6 | 84 to 94 | 15 of A9; 69 since it erased unstored replies |
| b33b3a25 | `woken` (added) | 8123 | 71,877 | 6 | 78 to 148 | held |
| b33b3a25 | `brief_overlap` | 8120 | 1,432,704 | 33 | 76 to 148 | held |
| b33b3a25 | `requests` | 8135 | 0 | 1 | 32 to 93 | held |
| b33b3a25 | `overlap` | 8136 | 482,390 | 41 | 32 to 93 | held |
| b33b3a25 | `storm` | 8138 | 489,008 | 205 | 32 to 67 | held |
| b33b3a25 | `storm`, retention 25 s | 8132 | 481,789 | 196 | 44 to 86 | held |
| b33b3a25 | `long_faults` | 8130 | 666,983 | 7 | 44 to 148 | held |
| b33b3a25 | `brief` | 8134 | 2,368,572 | 4 | 44 to 93 | held |
| b33b3a25 | `overlap`, with recoveries | 8131 | 519,599 | 33 | 76 to 148 | held |
| b33b3a25 | `split` (added) | 8133 | 338,786 | 7 | 44 to 80 | held |
| b33b3a25 | `solo` | 8137 | 431,949 | 19 | 32 to 93 | held |

Six more runs were made at 8ee71efb. Five had no breach: `requests` (seed 8201), `overlap` (8202), `storm` with a retention of 25 s (8203),
`overlap` with recoveries (8204) and `brief` (8206). `long_faults` (8205) had one of R13.

## The breaches
**The control now fails in another way.** Its anchors' `fsync` does nothing, so a power cut shortens their logs. The secrets folders still had the later keys, so the anchors
saw that the ledger was an old copy, and served nothing. That is right, but then the run shows only that the checker notices an outage. With a recovery after each power cut,
it reported lost tokens, responses, erasures, keys and page settings.

**`/health` gave 200 in an outage (A9), which is fixed.** In `brief_overlap` every server was paused for 7 s, and a gateway went on before a quorum did. It answered the
waiting health checks from the statuses that it had held before the pause, and gave 503 less than 0.1 s later. `woken` showed the same at 5c974819, so the redesign did not cause it.

Closing every link after a pause would have cured it, but would also break links that are well. Asking an anchor at every check would make
each one wait for the leader. Neither was built. Now a gateway notices a pause of over 1 s, and for the next second `/health` passes only once an anchor has confirmed a quorum.

**A repeat of an erased stream got 429 in place of 410 (R13), which is fixed.** It got no text. Its key had left too many long streams unread, so the gateway asked the ledger only
to find the stream. The ledger gave one answer for a stream that was erased and for one that it had never seen, and the gateway took both for a new request. A key over its quota
had the same fault. Now the ledger answers `Unknown` if it has no trace of the stream, and only that becomes a 429.
At 6000eae5, which has the fix, `long_faults` (seed 8205 again), `requests` (8207) and `overlap` (8208) had no breach.

**Replies paused for up to 1.16 s at a kill (A3; the limit is 1 s).** The evidence points to the machine. The dead anchor was evicted after 0.42 s, and replies on the two
survivors paused too, until the same moment. The share of time in which tasks waited for the disk rose from 14% to 25% then. Three other clusters ran on that disk, and each also delivered nothing
for 0.2 s or more in the same second. But they were under faults of their own, and the anchors' sync times were not recorded, so this is not proof.

**Two of three anchors served nothing (A12).** These are [bug 78](bugs/bug-78-two-voters-then-a-crash.md) in `second_failure`, and
[bug 79](bugs/bug-79-restart-after-a-death.md) in `two_return`. Both were known, and neither lost anything. In `two_return`, replies went on within 2.1 s of each recovery's order.

## What it did not cover
It ran no pilot, `--trust-disk`, real model, upgrade, restore, change of model, corrupt disk or replica that applies wrongly, and did not repeat `bad_peers`.
