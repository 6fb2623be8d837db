# Limits and tests that had been loosened

An independent check of efa2275 listed every limit and test that had been loosened or deleted, most of them after a run had failed. It also listed failures
that the documents admitted and that no one had reproduced. This entry says what became of each. The machine was very busy, so everything that was run for
it ran in simulated time.

## Admitted failures
| what | outcome |
|---|---|
| Two voters that differ both serve | Reproduced, and it could also destroy the sound copy. Fixed: [bug 163](bugs/bug-163-two-voters-that-differ-both-serve.md). |
| A corrupt replica serves for some seconds | Reproduced. Replies now have checksums, and the rest is open: [bug 164](bugs/bug-164-corrupt-replica-serves-until-a-checkpoint.md). |
| A pending id is used again with a larger body | Fixed: [bug 80](bugs/bug-80-decision-applied-to-another-request.md). |
| Full records lose tombstones and private chats | Reproduced. Fixed: bugs [165](bugs/bug-165-full-records-lose-tombstones.md) and [37](bugs/bug-37-private-chat-pushed-out.md). |
| A repeat after half an hour starts a new stream | That is what the API promises. Remembering every key for ever would take unbounded room. |
| A stopped anchor keeps text | Reproduced. Open: [bug 166](bugs/bug-166-stopped-anchor-keeps-text.md). |
| A paused gateway's anchors are all replaced | Reproduced. Open: [bug 167](bugs/bug-167-gateway-misses-every-replacement.md). |
| A revoked operator key works at a cut-off gateway | It lists no keys since [bug 40](bugs/bug-40-smaller-holes.md). It still sees the status and the history, because that gateway cannot know of the revocation. |
| A restart just after a death; two voters, and then a crash | Bugs [79](bugs/bug-79-restart-after-a-death.md) and [78](bugs/bug-78-two-voters-then-a-crash.md). |
| Restored anchors form a second cluster; a recovery loses tokens | Bugs [23](bugs/bug-23-retired-anchors-form-a-second-cluster.md), [138](bugs/bug-138-retired-anchors-with-no-record.md), [3](bugs/bug-03-returning-anchor.md) and [7](bugs/bug-07-flipped-bit.md). What only lost disks held cannot be recovered. |
| Costly schemas get 429; many keys fill any budget | Not run. Neither loses data or gives a wrong answer. |
| Three crashes in turn without shared memory | Reproduced, on real processes and in simulated time. Open: [bug 435](bugs/bug-435-three-crashes-without-shared-memory.md). |
| The published `quiet` at the fast cost | It did not show in three runs on an idle machine: at p99, peers cost at most 1.11 times the anchors' own drafts. One run beside other work gave 1.25. |
| The published `slow-peers` | It did not show in three runs on an idle machine: at p99, replies with peers took 0.98 to 1.03 times as long as with the anchors' own drafts alone. One run beside a build gave 1.24, and broke the benchmark's rule on TTFT. |

## Limits
| commit | the limit before | outcome |
|---|---|---|
| 3b851e0 | 1.2 times, for every reply | Put back in the promises. What still fails is [bug 71](bugs/bug-71-short-replies.md). |
| d649d13, 70af7ba, 6b6c04e | a pause of 1 s with a real model, now 2 s | **Not put back.** A stream loses one pass and waits for another, and a CPU's pass may take 0.75 s. The last runs, on separate machines, gave 0.9 to 1.5 s. |
| 70af7ba | a real model's first token within 1 s, and no 429 | **Not put back.** The old test was wrong: a CPU needs seconds to prefill one prompt. The new one allows only the caller's own prefill. |
| 326c769, 69dac82 | 90 s for a real model's whole reply | **Not put back.** The old test was wrong, since an 8B model can pass 90 s with no fault. The reply that first failed needed only 65 s. Running it again needs that model on separate machines. |
| a638cb5, f47bfb0 | seed 4110 under overload | It passes since [bug 73](bugs/bug-73-slow-anchors-admit-too-much.md). |
| 32a1227 | the least speed from 128 streams an anchor, now 200 | **Not put back.** The old figure was wrong, since it refused some of the 600 streams that are promised. The harm of the new one was [bug 55](bugs/bug-55-short-streams-starve-other-keys.md). |
| f68fe6d, 939ad0b | 6 s after an outage, or 8.5 s | Both are now in the table of promised pauses. What still failed was [bug 75](bugs/bug-75-long-pause-after-forced-recovery.md), which is only partly fixed. |
| 06c6018, f983de6 | 1 s, on any link | Put back by [bug 76](bugs/bug-76-long-failover-on-gigabit-ethernet.md). The 3 s for a silent anchor replaced a looser limit of 5 s. |
| 03bafcf, e573b6d | any anchor may restart | No longer listed as not promised. It is [bug 79](bugs/bug-79-restart-after-a-death.md). The exceptions for a forced recovery and `--trust-disk` stay, since the operator chooses those risks. |
| 879dad0, 067fc37 | retired machines found no second cluster | Put back for erased disks by [bug 23](bugs/bug-23-retired-anchors-form-a-second-cluster.md). **Not put back** for full copies of a majority, which hold nothing that says they were retired. |
| 067fc37, 0462d86 | two of three anchors serve | [Bug 78](bugs/bug-78-two-voters-then-a-crash.md). |
| 5752a98, 42e4732 | many hostile accounts slow no one | **Not put back.** They share the machine's processors, and measuring that needs an idle one. |
| b41c27a | a costly schema gets 400 within 2 s, now or 429 | **Not put back.** A verdict takes up to 0.6 s of CPU time, so a flood cannot all be judged in 2 s, and 400 without a verdict would be a wrong answer. |
| 51d241e | a stream that crashes anchors after a token is ended | Put back by [bug 67](bugs/bug-67-stream-crashes-anchors-after-a-token.md), unless it runs for over a minute between crashes. |
| 727f7a7 | one key's readers harm no one | Put back by [bug 50](bugs/bug-50-readers-stall-a-gateway.md). |
| db5a7c7 | a hung model costs 5 s | Put back by [bug 57](bugs/bug-57-hung-model-pauses-replies.md). |

## Tests
| test | outcome |
|---|---|
| the simulated operator removes only anchors that have joined (013b4ab) | Put back with [bug 24](bugs/bug-24-removed-anchor-joins-again.md). |
| one anchor stays in each burst (013b4ab) | Put back, except in bursts that may pause a gateway. That case is [bug 167](bugs/bug-167-gateway-misses-every-replacement.md). |
| `Synced` counts the fewest voters that there ever were (013b4ab) | Replaced. The old test was wrong, since it took five founders for five voters even after one had lost its vote. Now a majority of the anchors that vote at that moment must hold each token, by name. So the disk of a learner or of a removed anchor no longer counts, as it did in both earlier forms. |
| `Shares` with peers (182bf66) | It fails, and is now a test that is expected to: [bug 168](bugs/bug-168-returning-anchor-gets-no-share.md). |
| one key's 600 streams in mid-reply (32a1227) | Put back, and it passes. |
| 70 to 119 streams on an anchor with no peers (702bd48) | That bound is back for the peak's arrivals (752c1b4). **Not put back** for 400 requests in one instant, which are held to 120 to 129: the change that broke it keeps promise 4, and the bound bears only on speed. |
| fewer than 12 unwanted drafts are read (6478518) | Put back, and it failed. Such messages now have an allowance of 4 kB, where they had 80, and it passes. |
| the model of membership with two restarts | It always runs now. |
| useless peers cost under 1%, not 2% (265a30c) | Put back, and it passes. |
| a draft's tokens counted for its depth, in `dear_tokens.rs` (d516574) | It measures the depth again, and passes. `noise.rs` kept its limits. Its chains went with the backend that needed them. |
| the sandbox's `limits.rs` | Mended in fe95080. |
| the fix of dcec533 had no test | `a_replica_that_still_awaits_a_streams_admission_does_not_find_it_once_it_has_been_erased` |
| `restarts.sh` ignored the status of its load | It now fails with the load. It was not run again. |
| the README's example of the independent check, with 2 scenarios for 11 | It now shows all that one machine can run, too. |
| the timing of `split`, and its trust in the last answer | **Not put back, and not run**, since it needs separate machines. It has been timed from the heal itself since 8a3952a. |
| `retire` removes 1 s later | **Not put back.** The old timing sent the command to restored anchors that were still running, which is the second cluster above. |

## The checker
| what was lax | now |
|---|---|
| no limit on gaps under overload | 5 s, or 90 s within 10 s of a fault. No document promises the 5 s. [Earlier runs](chaos.md) had under 2 s with no fault. |
| a slow reader could end with any error | It is held to the same rule as any other client. |
| a partial failure had 5 s for each gap | A reply's long gaps share the 5 s. |
| `NoOverbooking` counted removed anchors | Reservations may grow only within the room of the anchors that are listed. |
| at the peak, the 1 s applied only to a run's first fault | `chaos` repeats each kill, SIGTERM and drain after a calm of over 10 s. |

Simulation seeds 0 to 699 pass with these rules. The first and the last change apply only to real processes under those loads, and were not run there.

## Documents that disagreed
In each case the stronger statement stands.

- The pauses on Gigabit Ethernet, with a real model and with a hung model were stale figures, or have been fixed, as has the harm of one key's readers.
- The pause after an outage, and a restart beside a dead anchor, are no longer listed as not promised.
- A stopped anchor's text is now called a bug, 166, and a stream that fits nowhere now waits. The early erasure of a key's own replies is an exception to this rule: it is [itself promised](bugs/bug-169-accepted-replies-give-way.md).
- `/health` has both of its conditions, "committed" means a majority of the voters everywhere, and placement no longer disowns the least speed.
- The three figures for memory are of different things: an anchor alone, with its grammars, and with four times the default storage.
- SECURITY.md now says that a cut-off gateway falls short of the two seconds for a revocation.

## Independent check
- The three tests that were put back have their old limits or their old measure again.
- `Synced` is at least as strict as before: a majority of any membership is no smaller than a majority of the smallest. It accepts either of the last two
  memberships, even when the last has long been committed, and [checks.md](../docs/checks.md) now says so.
- `NoOverbooking` never allows more than it did. The rules for gaps, partial failures and slow readers only remove excuses. Under overload and near a fault, the limit of
  90 s adds nothing to the client's own patience.
- The test of `chaos` cannot fail on the new limits by chance. It runs the quiet load, and ignores the timed rules. The one new rule that applies, for slow readers, is that of
  every other client. It passed three times of three, with over 150 runnable threads on 32 cores.
- Two short runs on real processes, at the peak and under overload, compared 808,000 tokens and broke no untimed rule. The kill and the SIGTERM were repeated after a calm, and
  no gap under overload passed its limit. With over 200 runnable threads their times prove nothing. At the peak, gaps reached 2.1 s, and 1.1 s before any fault. Under
  overload, 243 requests got 503 while the leadership changed. **Both still need a run on an idle machine.**
- The edits to promises.md weakened nothing. SECURITY.md allows tombstones more memory than it did, which is the recorded cost of bug 165.
