# The journal

Each entry records one design decision: the problem, the options that were tried, their measurements, and the guesses that proved wrong.
An entry describes the code as it was when the entry was written, and its figures apply only to the commit and the machine that it names. [The manual](../README.md) describes today's product, and [docs/results.md](../docs/results.md) has today's figures.
Older entries use names that have since changed, which [a table below](#old-words) translates.

## The decisions in force
1. The anchor alone samples every token. Peers share its sampling noise, so they can predict a token but never change it. ([sampler.md](sampler.md))
2. A pass never waits for a draft. ([waiting.md](waiting.md))
3. Every draft token has a price, and the scheduler takes it if its weighted gain is greater. Two hard limits bound what drafts can cost. ([one-rule.md](one-rule.md))
4. An anchor judges a peer only by the accepted tokens that it delivers in time. ([peer-worth.md](peer-worth.md))
5. The anchor's own draft model is one more source of drafts for the same scheduler. ([own-drafts.md](own-drafts.md))
6. Peers are shown chats freely only while they are expected to make replies faster. ([when-peers-pay.md](when-peers-pay.md))
7. Real models run on CPU kernels of our own, whose results do not depend on the batch, the threads or the instructions. ([cpu-backend.md](cpu-backend.md))
8. Each family of models is one file that describes its layers, and the runtime knows no family. ([runtime-split.md](runtime-split.md))
9. A model's fingerprint covers only its arithmetic. The ledger records every other setting that can change a reply. ([recorded-settings.md](recorded-settings.md))
10. Work whose cost cannot be known, such as a schema's grammar, runs in a child process with limits. ([grammar-sandbox.md](grammar-sandbox.md))
11. Each token is one event, and gateways keep no state, so any gateway can resume any reply. ([resuming.md](resuming.md))
12. Raft runs inside the anchors, and a client sees a token only once a quorum has it on disk. ([ledger.md](ledger.md), whose leases and admission the next entry supersedes)
13. Only the ledger's leader decides where a stream runs, and the log holds its decision. ([placement.md](placement.md))
14. Each stream's KV cache is copied to a standby as it fills, so that a failover needs almost no prefill. ([mirroring.md](mirroring.md))
15. Every accepted stream runs to its end, and the ledger knows nothing of who reads it. ([streams-run-to-their-end.md](streams-run-to-their-end.md))
16. A replica that starts does not assume that its disk is up to date, and checks with the other voters before it votes. ([rejoining.md](rejoining.md))
17. Three anchors have a witness as a fourth voter, so that any three of the four machines can serve. ([witness.md](witness.md))
18. Two ledgers are never merged, and no wall clock decides between them. An operator chooses one. ([two-ledgers.md](two-ledgers.md))
19. Only the ledger changes keys. It takes them from a secrets folder only when it is founded. ([keys.md](keys.md))
20. A large service is many cells and a directory, whose claims keep each request in one cell. ([directory.md](directory.md))
21. Each release runs beside the one before it, and its new version waits for every server and gateway. ([rolling-versions.md](rolling-versions.md), [versions-in-force.md](versions-in-force.md))
22. A whole cluster can run on one thread in simulated time, so that a seed replays any failure. ([simulation.md](simulation.md))
23. Peers are shown a history only if it is known to have been open to them. ([known-histories.md](known-histories.md))

The other entries follow by topic, and those whose design has been superseded say so. Where any entry differs from the manual, the manual is right.

## Measuring
- [benchmark.md](benchmark.md): what the benchmark measures, why its headline is a p99, and the rules that keep it fair.
- [baseline.md](baseline.md): the speed of the first complete version, which later ones are compared with.
- [release-runs-0.4.md](release-runs-0.4.md): every run behind the figures of release 0.4, beside 0.3 and the first version, and the checks of its packages and of earlier bugs.
- [release-runs.md](release-runs.md): every run behind the figures of release 0.2, and each target. **Superseded** by [docs/results.md](../docs/results.md).
- [where-the-time-goes.md](where-the-time-goes.md): the main job at full size beside its limit, what the anchors spend their time on, and why the slowest streams are slowest.
- [where-the-time-goes-in-0.5.md](where-the-time-goes-in-0.5.md): the same table before and after the work on speed for release 0.5, beside release 0.4.0.
- [scaling.md](scaling.md): the bottlenecks that appeared when the cluster grew to 30 anchors.
- [results.md](results.md): the benchmark's results on the way to release 0.2. **Superseded** by [docs/results.md](../docs/results.md).
- [cost-of-the-fixes.md](cost-of-the-fixes.md): what the fixes after efa2275 cost in speed and behaviour.
- [cost-of-the-fixes-after-0.2.md](cost-of-the-fixes-after-0.2.md): `peak`, `trace-peak` and `trace`, timed beside release 0.2.0.
- [stand-in.md](stand-in.md): the small test models, and how their drafts were made to be right as often as a real model's.
- [charging.md](charging.md): how the benchmark slows a small model to a large one's speed, without the anchor knowing.
- [simulated-peers.md](simulated-peers.md): how thousands of simulated peers each take as long as a real desktop would.
- [real-benchmark.md](real-benchmark.md): how a real model is timed with real peers and against other servers.
- [the-evening.md](the-evening.md): the whole design on a real model, with real peers that lie and leave, and a failover.
- [enlarged-models.md](enlarged-models.md): how a small model is given the cost of a mixture of 30B, and how its routers were fitted to a trained one.
- [predicting.md](predicting.md): how `predict` works, and every comparison of it with a real run.
- [gguf-speed.md](gguf-speed.md): early figures for GGUF files and widened models, against llama.cpp. **Superseded** by [real-benchmark.md](real-benchmark.md).

## The scheduler
- [scheduler.md](scheduler.md): how a weight for each stream replaced the scheduler's separate rules for each case. Its weights remain, and its guards are **superseded** by [one-rule.md](one-rule.md).
- [relief.md](relief.md): how replies that end early pay for more drafts beside new streams, and the targets that are still missed.
- [bounding-own-drafts.md](bounding-own-drafts.md): holding the anchor's own drafts to every stream's slack, without starving them.
- [noisy-passes.md](noisy-passes.md): why a busy CPU anchor verified almost no drafts.
- [one-model-of-cost.md](one-model-of-cost.md): how the machine's speed, a token's context and the peers' gain are estimated, and what a real anchor's log showed.
- [the-tail-under-bursts.md](the-tail-under-bursts.md): what the slowest replies wait for under bursts and long prompts, and how prefill is paced by the rule on first tokens.
- [private-bursts.md](private-bursts.md): how private streams seemed to break promise 4 for short replies, and the bug in the rehearsal behind that.
- [costly-drafts.md](costly-drafts.md): promise 4 when drafts suddenly cost ten times more, and what no scheduler can do about it.
- [prompt-lookup.md](prompt-lookup.md): drafting from text that repeats within a chat.
- [fairness.md](fairness.md): accepting a slightly slower median in order to speed up the slowest streams. Its aim remains, and its rules are **superseded** by [scheduler.md](scheduler.md).
- [rests.md](rests.md): why streams that are ahead sit passes out.
- [between-passes.md](between-passes.md): why the model waits between passes, what each remedy gained, and which streams count as behind.
- [prompts.md](prompts.md): the order in which prompts are prefilled, and reusing a chat's earlier turns. That reuse is **superseded** by the shared blocks of [mirroring.md](mirroring.md).
- [arms-compared.md](arms-compared.md): the default beside the other three arms, in rehearsals of each scenario.

## Peers
- [trust.md](trust.md): probing and quarantining peers, and what it costs to turn each defence off. Probes and quarantine remain, and its way of judging peers is **superseded** by [peer-worth.md](peer-worth.md).
- [windows.md](windows.md): letting a peer start from only part of a long prompt, and choosing which peers draft for which stream.
- [choosing-drafters.md](choosing-drafters.md): choosing among a peer's drafters for each job, and what real peers showed.
- [two-streams.md](two-streams.md): letting a fast peer draft for two streams.
- [trees.md](trees.md): drafting chains, trees, or with teams of peers, and why the speed-up on a quiet anchor stays under three. For real models, its teams are **superseded** by [real-teams.md](real-teams.md).
- [real-teams.md](real-teams.md): why six real peers added nothing to one, and how a team now covers the likely outcomes of a pass.
- [translated-drafters.md](translated-drafters.md): how a model drafts for a target with another vocabulary, and what each part of that gains.
- [several-drafters.md](several-drafters.md): what terminals are offered, how they fetch and hold it, and how fast each drafter is.
- [opening-and-closing.md](opening-and-closing.md): what it costs when all peers come, go or lose their network, and how a peer keeps its reputation.
- [late-drafts.md](late-drafts.md): the likeliest reason that peers gained little at 120 anchors, and why distant peers send fewer drafts.
- [peer-sockets.md](peer-sockets.md): the most that a hostile peer can cost an anchor.
- [attacks.md](attacks.md): what the lab's hostile peers and callers did to the first scheduler. **Superseded** by [attacks-again.md](attacks-again.md).
- [attacks-again.md](attacks-again.md): every attack on the later scheduler, two that were mended, and those that still do harm.
- [real-peers-under-load.md](real-peers-under-load.md): the most that drafts can gain on a CPU, why honest peers were quarantined, and a whole evening with a real model.
- [tracing-real-peers.md](tracing-real-peers.md): why drafts stopped at 128 streams, three causes of wrong quarantines, and the cures for preempted threads that failed.
- [the-evening.md](the-evening.md): what real peers gain on the release, on three anchors with liars and a failover, and where the rest of the time goes.
- [the-evening-in-0.5.md](the-evening-in-0.5.md): real peers beside release 0.4.0 on the same anchors, and why drafts gain little where arithmetic is the limit.
- [the-ceiling.md](the-ceiling.md): why even free drafts miss the evening's ceiling, wider trees, and the choices of drafts that gained nothing.
- [peers-beside-a-mixture.md](peers-beside-a-mixture.md): what real peers gain beside a mixture of 30B, and how a machine's drift priced drafts out of its passes.

## The CPU backend
- [real-model.md](real-model.md): the llama.cpp backend, since removed, and when peers help an anchor that runs on a CPU. **Superseded** by [cpu-backend.md](cpu-backend.md).
- [int8-kv-cache.md](int8-kv-cache.md): how keys and values are rounded to 8 bits, and read at the speed of memory.
- [accepted-tokens.md](accepted-tokens.md): what sampling and keeping a draft token cost, and how low that can go.
- [overlapping-attention.md](overlapping-attention.md): where a real anchor's pass spends its time, two micro-batches side by side, and which targets this hardware cannot reach.
- [whole-server.md](whole-server.md): a pass of 133 streams on 32 cores, why its two halves did not overlap, and why it misses 180 ms.
- [long-contexts.md](long-contexts.md): sharing one long text's attention among all the threads, with the same bits.
- [experts-steps.md](experts-steps.md): where a mixture's pass goes, its router and its buffers, and what did not help.
- [further-tokens.md](further-tokens.md): a mixture's pass with draft trees, step by step beside its limit, and why AVX2 cannot come within a quarter of that.
- [streaming-weights.md](streaming-weights.md): a mixture's pass with AVX-512 beside its limit, the prefetches that shortened it, and why two halves of a batch would gain little.
- [attention-overheads.md](attention-overheads.md): what attention costs besides its products, four changes that cut it, and the lead over llama.cpp with AVX-512.
- [rotated-weights.md](rotated-weights.md): the 8-bit format of converted models, its kernels, and how near they come to the processor's limit.
- [sharing-a-pass.md](sharing-a-pass.md): why a pass's threads are no longer rayon's.
- [four-bit-weights.md](four-bit-weights.md): the 4-bit format of large targets, the few neurons that caused a third of its error, and why further tokens are no cheaper.
- [starting.md](starting.md): where the 11 s of an anchor's start went, and how batches and threads shortened it.
- [anchor-speed.md](anchor-speed.md): every run of whole anchors beside llama.cpp and OpenVINO, and which aims for speed were missed.

## Families and files of models
- [hub.md](hub.md): how a model's name becomes a file, why a name is pinned to a commit, and how the conversions were checked.
- [publishers-libraries.md](publishers-libraries.md): correcting a model's end tokens, named tokens and merges without breaking an upgrade. For prompts, it is **superseded** by [recorded-settings.md](recorded-settings.md).
- [dense-families.md](dense-families.md): SmolLM3, Granite 3, Ministral 3 and the kinds of RoPE, with the comparisons and failovers of trained weights.
- [gpt-oss-and-gemma-4.md](gpt-oss-and-gemma-4.md): two families that could not be downloaded, MXFP4, two syntaxes for replies, and what only true sizes showed.
- [recurrent-state.md](recurrent-state.md): how Qwen 3.5's state, which cannot be rewound, is drafted on, shared and mirrored.
- [experts.md](experts.md): mixtures of experts on a CPU, the comparison with llama.cpp, and real models' failovers. Its widened model is **superseded** by [enlarged-models.md](enlarged-models.md).
- [choosing-for-a-model.md](choosing-for-a-model.md): how a new cluster gets its draft model and its context.
- [smaller-copy.md](smaller-copy.md): which matrices of a target's smaller copy get how many bits, and in which format.

## Serving clients
- [whole-chats.md](whole-chats.md): how a prompt is checked for every message of its chat.
- [reading-files.md](reading-files.md): reading a file as its reader sees it, and the libraries for PDF and HTML that were compared.
- [clients-requests.md](clients-requests.md): taking requests as real clients write them, and other servers' fields.
- [fields-at-every-depth.md](fields-at-every-depth.md): how a test makes sure that every field of the SDKs is honoured, refused or listed as ignored.
- [templates.md](templates.md): following a model's chat template, and keeping callers from forging control tokens.
- [constrained.md](constrained.md): supporting schemas, tools and penalties without losing exactness or the gain from peers.
- [jinja2.md](jinja2.md): rendering chat templates as Jinja2 does, and where the two still differ.
- [thinking-limit.md](thinking-limit.md): the default limit of a reply that may reason, and `chat_template_kwargs`.
- [white-space-in-json.md](white-space-in-json.md): why forbidding white space gave junk, and how much is allowed.
- [tools-that-are-not-strict.md](tools-that-are-not-strict.md): serving a tool whose schema cannot be wholly enforced.
- [cut-replies.md](cut-replies.md): keeping a cut reply from looking complete behind a proxy.
- [restarts-and-proxies.md](restarts-and-proxies.md): stopping a gateway without cutting a reply, noticing a silent one, and patrons' addresses behind a proxy.
- [responses.md](responses.md): the Responses API, with nothing kept in a gateway.
- [gateway-without-guesses.md](gateway-without-guesses.md): the gateway's and the clients' side of that.
- [messages.md](messages.md): Anthropic's Messages API, as one more presentation of a stream.
- [embeddings.md](embeddings.md): where embeddings are computed, and how they are kept from slowing chats.
- [long-chats.md](long-chats.md): where a chat that has outgrown the context is cut, the progress of a prefill, and how a patron's PDF is read.
- [reranking.md](reranking.md): a cross-encoder as one more embedding model, and its agreement with sentence-transformers.
- [echo.md](echo.md): a prompt's log probabilities, recorded as the start of its reply.
- [ending-a-chat.md](ending-a-chat.md): how End chat reaches other tabs and the clipboard, and why a long system prompt can bring a 429.

## Placement and failover
- [placing-by-tpot.md](placing-by-tpot.md): one estimate for where streams and good peers go; private chats, restarted anchors and a first terminal.
- [uneven-anchors.md](uneven-anchors.md): why most of the real evening's tail lay between its anchors, and how peers and streams are now shared by true speeds.
- [least-speed.md](least-speed.md): why replies were slow under overload, admitting streams by the time that they cost, and waiting briefly for room.
- [slow-anchors.md](slow-anchors.md): measuring each anchor's speed, and giving a slow one less work.
- [metering.md](metering.md): limiting the bytes that each account can store, bounding uncommitted tokens, and finding a stream that crashes its anchors.
- [costs-of-inputs.md](costs-of-inputs.md): the full list of what each input could cost, and what bounded it.
- [failover.md](failover.md): after a failover, prefilling streams again compared with having a standby compute them in advance. **Superseded** by [mirroring.md](mirroring.md), except where copies cannot be made.
- [crashes-in-turn.md](crashes-in-turn.md): keeping those copies in shared memory, so that they outlive a crash.

## Replication
- [confirmed-snapshots.md](confirmed-snapshots.md): keeping only snapshots that two replicas computed.
- [replication.md](replication.md): keeping slow disks and elections from delaying tokens.
- [node-parts.md](node-parts.md): dividing the state that a replica's tasks share into parts, each with one writer.
- [membership.md](membership.md): adding and removing voters without breaking that rule.
- [dead-voters.md](dead-voters.md): why a dead voter loses its vote, so that the other anchors can restart.
- [voters-and-handovers.md](voters-and-handovers.md): who votes while a site is down, who leads after a witness, and the check of liveness.
- [founding.md](founding.md): founding a cluster once, and forcing a recovery. Its second half is **superseded** by [two-ledgers.md](two-ledgers.md).
- [precedence.md](precedence.md): which of two ledgers goes on when they meet, and how a gateway notices a rollback.
- [checking-leaders.md](checking-leaders.md): how a replica checks that a leader has all its commits.
- [stalls.md](stalls.md): timeouts that follow stalls, overbooked hosts and long round trips.
- [health.md](health.md): detecting anchors that have only partly failed, replacing a dead leader quickly, and detecting replicas whose states differ.

## Cells
- [copies-in-parts.md](copies-in-parts.md): how keys and documents reach a cell in parts, so that no revocation waits behind them.
- [leases.md](leases.md): how a key's and a join token's limits hold for all cells together, and why no lease times out.
- [sites.md](sites.md): one cluster on three sites: where the votes go, what a lost site costs, and the round trips of a first token.
- [operating-cells.md](operating-cells.md): setting up cells, revoking certificates and changing models across them, and what watching 120 anchors costs.
- [checking-cells.md](checking-cells.md): how the fault tests judge cells, and what they found.
- [cells-at-scale.md](cells-at-scale.md): 120 anchors in twenty cells on three sites, beside 30, 6 and 3. Its figures are **superseded** by [cells-at-scale-again.md](cells-at-scale-again.md).
- [nearest-site.md](nearest-site.md): the round trips before a first token across sites, against the least that the promises need. Its wait for the directory is mostly **superseded** by [pending-levels.md](pending-levels.md).
- [pending-levels.md](pending-levels.md): why a stream starts as private while the directory is asked for its chat's level, and how the records of private chats were made smaller.
- [cells-at-scale-again.md](cells-at-scale-again.md): 120 anchors on release 0.2, with quotas, usage totals and several small clusters to compare with.
- [a-state.md](a-state.md): 30 anchors, 20,000 keys and 24,000 terminals at the cost of a mixture, and the loss of a site.
- [peers-across-cells.md](peers-across-cells.md): how terminals find a cell and a model, and why cells are not balanced by drafting power.
- [routing.md](routing.md): how a gateway chooses a cell, what it does without the directory, and what its links cost.
- [what-a-cell-can-know.md](what-a-cell-can-know.md): which changes wait for every cell, and which answers need the directory.
- [routing-as-a-state-machine.md](routing-as-a-state-machine.md): why the choice of a cell does no I/O, and the order of the gateway's modules.
- [one-way-enrolment.md](one-way-enrolment.md): why a cell never goes back to being a cluster on its own.

## Operating
- [operating.md](operating.md): how settings are read, how a peer stops when a patron uses its machine, and what stopped someone new who followed the README and the operating guide.
- [rollout.md](rollout.md): three programs, packages, keys in the ledger, revoking certificates, and the draft model's download. Its design for keys is **superseded** by [keys.md](keys.md), and that for downloads by [branch-downloads.md](branch-downloads.md).
- [installing.md](installing.md): the packages, `cargo install`, the Windows peer and an upgrade, tried outside the checkout.
- [backups.md](backups.md): what a backup holds, and what a restore asks.
- [usage-totals.md](usage-totals.md): where a reply is counted, what a day is, and why copying totals never counts one twice.
- [upgrades.md](upgrades.md): reading the folders of earlier releases, and how that was checked against their own code.
- [cluster-settings.md](cluster-settings.md): changing the model and the chat page's settings once, for every server.
- [demo.md](demo.md): what the demo page compares the mesh with, how it knows who drafted a token, and who may use its buttons.
- [branch-downloads.md](branch-downloads.md): how wiped terminals get their drafters over thin links, from a shared folder or from one another.
- [terminal-list.md](terminal-list.md): where missing terminals are remembered, how the list is bounded, and what it costs.
- [documents.md](documents.md): where the chat page's documents are kept, where their passages go, and how the prompt was chosen.
- [pages.md](pages.md): the chat page and its Markdown, where the dashboard's history is kept, and how accurate its speed-up is.
- [security.md](security.md): what TLS costs, and how secrets and floods are handled.
- [what-peers-may-have.md](what-peers-may-have.md): how all anchors come to agree on join tokens, privacy and the sharing of weights.
- [shutting-out-0.2.md](shutting-out-0.2.md): refusing the programs of 0.2, and still opening what they stored.

## Checking
- [release-check.md](release-check.md): the independent check before 0.2, and why a reply must have the same events in every release.
- [check-of-the-fixes-in-0.4.md](check-of-the-fixes-in-0.4.md): what an independent check of the fixes for lost data and wrong answers found, and what it left out.
- [check-of-the-new-families-and-teams.md](check-of-the-new-families-and-teams.md): an independent check of upgrades, recurrent state, 4-bit weights and the tests that changed with them.
- [check-of-documents-downloads-and-levels.md](check-of-documents-downloads-and-levels.md): an independent check of pending levels, truncation, documents, `echo`, downloads and sessions.
- [check-of-release-0.4.md](check-of-release-0.4.md): the independent check of release 0.4, with its upgrades from 0.3, the browser, PDF files and reranking.
- [check-of-the-fixes-since-0.4.md](check-of-the-fixes-since-0.4.md): independent checks of the first fixes after release 0.4, and the leads that they left.
- [check-of-the-new-scheduler.md](check-of-the-new-scheduler.md): an independent check of the new model of cost, pacing and placement, and promise 4 over fresh seeds.
- [chaos.md](chaos.md): faults injected into real processes, and what their clients saw.
- [fault-coverage.md](fault-coverage.md): partial failures, dead anchors, retired machines and mixed versions.
- [crowded-cores.md](crowded-cores.md): why some end-to-end tests failed on a very busy machine.
- [one-checker.md](one-checker.md): sharing one client, checker and list of faults between the simulation and the tests on real processes.
- [planted-bugs.md](planted-bugs.md): bugs that were added on purpose, to check that the simulation catches them.
- [mutants.md](mutants.md): finding the rules of the scheduler, the peers and the ledger that no test guards.
- [fuzzing.md](fuzzing.md): fuzzing the code that parses what clients, peers and anchors send.
- [outside-tools.md](outside-tools.md): testing the API with llm-comply and aiperf.
- [loosened-limits.md](loosened-limits.md): the limits and tests that had been loosened, and which have been put back.
- [tests-after-the-redesign.md](tests-after-the-redesign.md): the tests that the redesign dropped or changed, and which have been put back.
- [tests-changed-since-0.2.md](tests-changed-since-0.2.md): the tests that changed between releases 0.2 and 0.3, and what each no longer shows.
- [tests-changed-since-0.4.md](tests-changed-since-0.4.md): a second reading of the tests and promises that changed after release 0.4.
- [size-after-the-redesign.md](size-after-the-redesign.md): how many lines the redesign removed, and why it fell short of its target.
- [bugs.md](bugs.md): the earliest bugs, and what found each.
- [check-after-the-fixes.md](check-after-the-fixes.md): every promise checked against records of real clients.
- [check-of-the-new-ledger.md](check-of-the-new-ledger.md): the same check after the redesign of the ledger.
- [old-bugs-after-the-redesign.md](old-bugs-after-the-redesign.md): the scripts of the first 79 bugs, run again on the new ledger.
- [test-time.md](test-time.md): where the tests' running time went, and how it was cut.

## Single bugs
[bugs/](bugs/README.md) has a file for each bug, and the verdicts of the checks that found them.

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

The renamings were meant to change no behaviour. The first six were checked: simulation seeds 0 to 23 gave identical
totals before and after them, once an accidental change to the probe's text had been undone. The later ones were not
compared.
