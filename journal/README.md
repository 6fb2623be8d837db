# The journal

Why things are as they are: each problem, what was tried, the numbers, and the wrong guesses. A figure belongs to the
commit and the machine named beside it. The current ones are in [results.md](results.md).

## Measuring
- [benchmark.md](benchmark.md): the job, why its number is a p99, and how it is kept honest.
- [baseline.md](baseline.md): the first whole version, which later ones are measured against.
- [results.md](results.md): every scenario, on the finished code.
- [stand-in.md](stand-in.md): small models that guess, and err, as real ones do.
- [charging.md](charging.md): charging a model a cost from outside the anchor.
- [simulated-peers.md](simulated-peers.md): making thousands of peers pay a desktop's price.

## Speculating
- [sampler.md](sampler.md): shared noise, so that a peer can guess a token and never change it.
- [scheduler.md](scheduler.md): one weight for each stream, in place of a rule for each case.
- [windows.md](windows.md): starting a peer from part of a long prompt, and choosing peers by value.
- [peer-worth.md](peer-worth.md): judging peers by what they deliver, and why reconnecting wins nothing.
- [trees.md](trees.md): chains, trees and crews, and why a quiet anchor stops short of three times faster.
- [fairness.md](fairness.md): giving up some of the median for the slowest streams.
- [constrained.md](constrained.md): schemas, tools and penalties that stay exact and still gain from peers.
- [grammar-sandbox.md](grammar-sandbox.md): running grammars in child processes, so that no schema can stall or kill a node.
- [templates.md](templates.md): following a model's chat template, and keeping callers from forging control tokens.
- [waiting.md](waiting.md): why a pass never waits for a draft.
- [prompts.md](prompts.md): the order in which prompts are read, and reusing a chat's history.
- [trust.md](trust.md): auditions and the bench, and the cost of turning each defence off.
- [peer-sockets.md](peer-sockets.md): the most that a hostile peer can cost an anchor.
- [real-model.md](real-model.md): staying exact on llama.cpp, and where peers help a CPU.
- [cpu-backend.md](cpu-backend.md): our own invariant kernels, and the libraries that fell short.

## Surviving
- [ledger.md](ledger.md): Raft inside the anchors, leases and admission.
- [placement.md](placement.md): why the leader decides and logs; standbys, noticing a death, and fairness between callers.
- [metering.md](metering.md): charging bytes to accounts, bounding the backlog, and telling a deadly stream from bad luck.
- [replication.md](replication.md): keeping slow disks and elections out of a token's way.
- [rejoining.md](rejoining.md): the rule for a replica that cannot trust its disk.
- [membership.md](membership.md): changing the voters under that rule.
- [dead-voters.md](dead-voters.md): taking a dead voter's vote, so that the others can restart.
- [founding.md](founding.md): founding a cluster once, and forcing a recovery.
- [health.md](health.md): half-broken anchors, fast elections, and comparing digests.
- [failover.md](failover.md): reading moved streams again, against keeping a standby warm.
- [mirroring.md](mirroring.md): sharing KV blocks, and copying them to a standby as they fill.
- [crashes-in-turn.md](crashes-in-turn.md): keeping those copies in shared memory, so that they outlive a crash.
- [resuming.md](resuming.md): one event for each token, so that any gateway can carry on.
- [responses.md](responses.md): the Responses API, with nothing kept in a gateway.

## Operating
- [operating.md](operating.md): settings, and a peer that gives way to patrons.
- [rollout.md](rollout.md): three programs, packages, keys in the ledger, revoking certificates, and the draft model's download.
- [cluster-settings.md](cluster-settings.md): changing the model and the chat page's settings once, for every server.
- [demo.md](demo.md): what the demo page races against, how it knows who drafted a token, and how its buttons are guarded.
- [pages.md](pages.md): the chat page and its Markdown, where the dashboard's history lives, and whether its speed-up is true.
- [attacks.md](attacks.md): what the lab's hostile peers and callers did to the first scheduler.
- [security.md](security.md): what TLS costs, and how secrets and floods are handled.
- [scaling.md](scaling.md): what gave way on the road to 30 anchors.

## Checking
- [chaos.md](chaos.md): faults done to real processes, and what their clients saw.
- [simulation.md](simulation.md): a whole cluster on one thread, from a seed.
- [fault-coverage.md](fault-coverage.md): partial failures, dead anchors, retired machines and mixed versions.
- [one-checker.md](one-checker.md): one client, history, checker and list of faults under both.
- [planted-bugs.md](planted-bugs.md): seventeen bugs put in to see the simulation catch them.
- [fuzzing.md](fuzzing.md): arbitrary bytes from clients, peers and anchors.
- [outside-tools.md](outside-tools.md): what llm-comply and aiperf made of the API.
- [bugs.md](bugs.md): the real bugs, and what found each.

## Old words
Entries written for 0.1 keep its vocabulary. The code and the other documents use the words on the right.

| 0.1 said | now |
|---|---|
| audition, script | probe, probe text |
| the bench, benched | quarantine, quarantined |
| `Record` | `Reputation` |
| `Seat` (of a peer), crew | `DraftJob`, team |
| `Pace`, `Par`, patience | slack, baseline |
| `Planner` | `Scheduler` |
| `Verdict`, `Tally` | `PassOutput`, `TokenCounts` |
| `Books`, `Surveyor` | `StatusRecorder`, `StatusClient` |
| `Hall`, `Door`, `Parting` | `PeerServer`, `JoinRules`, `CloseReason` |
| `Drafter`, `Guesser`; its `read` and `guess` | `DraftModel` (`StandInDraft`, `LlamaDraft`); `prefill` and `draft` |
| `Guess` | `DraftToken` |
| lane, witness (llama) | branch, tested logits |
| a segment's trunk and branches | its `tokens` and `drafts` (`DraftNode`) |
| `Switchboard`, `Line`, `Streams` (gateway) | `AnchorRouter`, `AnchorConnection`, `Upstream` |
| `Wish`, `Terms` (gateway), `Broken` | `OpenStream`, `Reading`, `StreamError` |
| `House`, `Visit`, `Door` (gateway) | `ConnectionLimits`, `ClientConnection`, `Server` |
| `Tab`, `Books`, `Purpose` (gateway) | `RateLimiter`, `QuotaTable`, `RequestKind` |
| `Narrator`, `Story`, `Dialect` | `EventEncoder`, `ResponseEvents`, `Endpoint` |
| steward | membership controller |
| `Holdings`, `Place` (replication) | `LogSummary`, `Member` |
| a replica's life | boot, boot id |
| enrol, dismiss, hand over | register, remove, transfer leadership |
| `Lobby` | `PendingConnections` |
| `Manners`, standing aside | `Availability`, paused |
| `Lost` (of a peer's connection), `Dialler` | `Disconnect`, `Dialer` |
| `Terms` (of a key) | `KeyLimits` |
| `Slot` | a block table (`TableId`) of `BlockId`s |
| `Duties`, `Duty` | `OwnershipChanges`, `OwnershipChange` |
| heir, `bequeath` | new owner, migrate |
| `Application`, `Opening`, `Errand`, ticket | `StreamRequest`, `OpenStream`, `StreamAction`, request id |
| `Seats` (ledger), tenure, beat, `Room` | `AnchorTable`, session, heartbeat, KV reservations |
| `Order`, `Objection`, the roll | `AdminRequest`, `AdminError`, the list of anchors |
| `Desk`, `Intake`, `Lane` | `GatewayService`, `RequestTokenizer`, `FairQueue` |
| `Crowd`, `Patron`, habit (lab) | `Users`, `User`, behaviour |
| `Story`, storm, `Witness`, debt (simulation) | `Scenario`, burst, `Monitor`, delivered tokens |
| `Saboteur`, `Sighting`, `Terms`, `Verdict` (chaos) | `Injector`, `Observation`, `Setup`, `Report` |
| the faults `ambush`, `amnesia`, `estrange`, `deafen`, `mute`, `split` | `destroy-owner`, `stale-majority`, `cut-from-anchors`, `drop-inbound`, `drop-outbound`, `cut-link` |
| the simulation's checks `StaysUp`, `Admission` | `Recovers`, `NoOverbooking` |
| `Figures`, `Spread`, `Reading`, `Mix`, served well (benchmark) | `Results`, `Percentiles`, `Snapshot`, `TokenTotals`, meets the SLO |
| `Mischief`; pace, gain, census, room (dashboard) | `Adversary` and `Forger`; speed, speed-up, peer counts, reserved KV cache |
| `Standing` (replication), image, resign | `Status`, snapshot, transfer leadership |
| `Ask` (workload) | `SampleRequest` |

The renamings changed no behaviour. Simulation seeds 0 to 23 gave identical totals before and after the first six, once a search and replace that had
turned "books" into "status" in the probe's text was undone. The later ones were not compared.
