# Faults that 0.1's own tests lacked

An independent check of 0.1 found four failures that 10,000 seeds and 45 runs of `chaos` had all missed. Every fault in
those runs took a whole anchor or a whole link, was undone within seconds, and struck a cluster with a single release
and a fixed set of anchors.

## What was added
| kind | what it does | its limit |
|---|---|---|
| `drop-inbound-port`, `drop-outbound-port`, `cut-link-one-way`, `drop-large-inbound`, `drop-large-outbound` | drops some of one anchor's packets for 8 to 12 s | no gap over 5 s, and no 503 over 5 s after the first |
| `dead-anchor` | one anchor never returns; 15 s later the others restart in turn | every gap ends within 5 s of the restart |
| `replace-all` | replaces every anchor, erases the old ones and boots them | as for the loss of one anchor |
| `rolling-restart`, `drain`; in the simulation also adding and replacing an anchor amid other faults | | the same |
| mixed versions | two starts of a simulated anchor in five use the rival placement policy; `chaos --other-program` alternates two builds | none is relaxed |

One firewall serves both drivers. It works on the byte stream: a dropped packet stalls its connection until the rule is lifted, which
is what TCP's users see. turmoil's own partitions cannot tell ports or sizes apart, and the kernel's filter needs root;
`scripts/drop-packets` sets that filter for every script that needs it. The simulation's prompts are short, so it also tries 150 and 400 bytes as "large".

Waiting out 5 s and 15 s is slow, so only a quarter of the seeds have one fault at full length, and a tenth a lasting one. That took a
seed from 9 to 15 simulated seconds. The short forms also come in the bursts.

## They fail on the code before the fixes
Just before 442e704 and b830722, with only the lab changed:

| fault | 400 seeds | `chaos`, quiet |
|---|---|---|
| `dead-anchor` | 19 of 20 broke `ShortGaps` | never served again: 994 violations |
| `replace-all` | 14 of 20 broke `Durable`: a retired anchor served an empty ledger | live streams got 410, and erased ones came back 13 times |
| partial failures | 9 of 50 broke `Available` or `ShortGaps` | gaps of 9 s when the leader's large packets were dropped |

Another 62 seeds failed through a mistake in the new code, which waited for a drained anchor to serve before resuming it. The rival
policy came with its fix, so mixed versions could not be tried on the old code; `anchor/tests/gateways/upgrade.rs` was.

## What they found in the fixed code
- **A leader panicked when a stream's standby had just been removed**, in 5 seeds of 1,000. Balancing looked the standby up before
  the same round replaced it. Fixed in 928f617.
- **The lease stayed long after the network had calmed**, in 2 seeds of 300. Two earlier stalls stretched it for two minutes, and the loss
  of one anchor then paused a quiet cluster for up to 1.5 s. It now grows only by what a wrong eviction would cost (e7768fc).

## 10,000 seeds
The first run, at a006697 on 16 VMs, had 32 failures.

| seeds | what was seen | cause | what changed |
|---|---|---|---|
| 19 | a stream waited 1.0 to 1.6 s on a live owner | the ledger counted tokens while the KV cache rounds to blocks; only the server told it the block size | every anchor now takes it from the model (9a3c6ee) |
| 10 | the others waited for ever for a voter that had been switched off | the simulated operator "removed" an anchor that had not finished joining, and it then joined | the test: the operator waits until it has joined |
| 1 | a gateway never found the cluster again | it was paused while every anchor that it knew was replaced | the test: one anchor stays in each burst, as [anchors.md](../docs/anchors.md) asks |
| 2 | `Synced`: two disks of five held a token | a voter had been silent for 10 s, so five voters had rightly become three | the test: the majority is of the fewest voters that any disk names |

The second row shows something that an operator could meet. An anchor that is removed before it has received any of the log still has an empty
folder, so it registers again by itself, after `anchors remove` has said that it is gone.

After those changes, 1,250 seeds at 9a3c6ee all passed. At a735737, whose requests include tools and schemas, 1 of 500 broke `ShortGaps`:
seed 334, with 1.11 s. So did seeds 35 and 57 at 5836545. Admission kept room for a failure in total, but a stream needs its
room on one anchor. In seed 334 the orphan needed 480 tokens and the survivors had 328 each, so it waited for another stream to end.
Since 1a0a3d3 admission leaves the largest reservation spare on each survivor but one, at an estimated cost of 1% of a real cluster's capacity.
At 46d4e22, 10,000 seeds pass.

## Costly schemas, and keys that change
Both fault tests already sent schemas, and compared the replies with the oracle's. But those schemas are cheap, and the simulation has no sandbox, so no worker ever reached a limit.
No test changed a key while a node was failing. These were added, and no earlier seed or workload has changed.

- `costly_schemas/failover.rs` sends three costly schemas again and again to real processes with peers, and kills five owners. Each reply must have the tokens and the end
  that it has with no drafts and no faults. It failed when the anchors had [bug 15](bugs/bug-15-drafts-end-a-reply.md) or [bug 154](bugs/bug-154-a-replay-runs-out-of-fuel.md) put back.
- `lab/src/key_changes.rs` adds and revokes keys through either gateway, and uses each at both. The simulation runs it in the seeds from 2,000,000, while one gateway is away and
  during bursts of faults. `draftmesh/tests/key_changes.rs` runs it while each real process is paused and killed in turn.

| bug that was put back | seeds that failed, of 24 | runs on real processes that failed, of 3 |
|---|---|---|
| [22](bugs/bug-22-answers-from-old-keys.md): a new key gets 401 | 19 | 2 |
| [31](bugs/bug-31-revoked-key-at-a-returning-gateway.md): a revoked key is served | 16 | 3 |
| [32](bugs/bug-32-revocation-that-revoked-nothing.md): a revocation revokes nothing | 9 | 0 |

With the fixes in place, 1,000 of those seeds passed. The holders ask only for short replies, so a reader whose key is revoked in the middle of one is left to the gateway's own tests.

## Commands that are interrupted
The fault tests ran every operator's command to its end, apart from one test that killed `model` after its order. `draftmesh/tests/servers/interrupted.rs` now kills them on real
servers, and then runs them again or undoes them. Clients chat meanwhile, wherever the command allows that. None may be refused, and their replies must be the oracle's.

| command | where it is killed | what follows |
|---|---|---|
| `model` | in the upload, in the trial, and after the order | it is run again, from another server too, and leaves no files behind |
| `invite` | before `join`, and after it | it is run again, and the new anchor is then removed |
| `join` | in the middle of a model's file, and before it starts the services | it is run again with the same invitation |
| `anchors remove` | after its first step, once the anchor drains, and once it has lost its vote | `anchors resume` after the first, and otherwise it is run again |
| `anchors recover` | at its question, and 0, 10 and 100 ms after it has shown its plan | it is run again, and a stored response is still there |
| `secrets rotate --revoke-old` | as each server gets new certificates, and as two of the three revoke the old | it is run again, and an old certificate is refused everywhere |

They found no bug themselves. With all five at once on a single core of a busy machine, the test of `model` sometimes failed, because a request got 503. In the one such run that was traced, leaders in several
of the clusters kept losing their leases, and the request had waited the full 4 s for a quorum, so that was the right answer. That test adds three trials of a model to the crowd, and it passed all of 18 runs alone on a core.
So it no longer runs beside the other four, and asserts what it did before. The search for the cause also found [bug 189](bugs/bug-189-short-stall-refuses-requests.md).

An independent check agreed that the test is as strict as it was. Its lock acts only under `cargo test`, since nextest gives each test a process, and four cores, of its own.
With the fix of bug 189, the test passed all of 26 runs alone on three cores of a busy machine, and all of 12 with the other four beside it. `the_model_changes_under_load_although_an_anchor_crashes_in_the_middle`, which had once
failed with two 503s, passed all of 61 on two or three cores. The early loss of a dead anchor's vote does not endanger either, since a change waits 15 s after an anchor's death before it restarts the others.

## A test that changed the whole process
`peers_leave_the_ledger_some_of_the_limit_on_open_files` lowers the limit on open files for a moment, which a test beside it could meet, so it now runs in a process of its own.
An independent check read that change, and found it as strict: the assertion is the same, and the test fails unless that process reports exactly one pass.
