# What the fixes cost

An independent check of efa2275 found 79 bugs, and the attempts to break their fixes found more. [Each has a file](bugs/README.md). This entry adds up what the fixes cost.
The 79 scripts that showed those bugs were run again on 4db5eef. All held but one for bug 79, in which only two anchors return from a power cut. Six were first started without the model or the clients that they need, and held when they were run again, on 7912d4a.

## Speed
`draftmesh bench peak --seed 70105` ran for efa2275 and 2095771 in turn, three times each, on an idle machine with 32 cores. Every run kept the benchmark's rules.
The figures are for peers alone, against the same program with no drafts.

| | efa2275, each run | 2095771, each run |
|---|---|---|
| speed-up at p50 | 1.440, 1.434, 1.442 | 1.370, 1.368, 1.368 |
| speed-up at p99 | 1.349, 1.349, 1.348 | 1.302, 1.299, 1.287 |
| TPOT at p99, in ms | 35.25, 35.28, 35.25 | 36.70, 36.75, 37.01 |
| TTFT at p50, in ms | 130, 132, 131 | 123, 122, 124 |
| CPU time of the whole run, in s | 1,033, 1,047, 1,078 | 1,130, 1,157, 1,154 |

So the peak is about 5% slower at p50 and 4% at p99, and takes about 10% more CPU time. The same comparison at 76ff604, before the later fixes to the scheduler, gave 1.39 at p50 and 1.31 at p99.
Rehearsals put the slowdown down to [the smaller loan of slack](bugs/bug-71-short-replies.md). The CPU time was not traced; every running token is now
[sent to its gateway twice](bugs/bug-77-lost-link-pauses-replies.md). The fixes of bugs 121 and 220 change how an anchor drafts for itself, and moved rehearsals by under 1%.

After the last fix, at e8514cfb, the same benchmark ran once for each on an idle machine. The speed-up was 1.365 at p50 and 1.285 at p99, against 1.422 and 1.303 for efa2275.
TPOT was 33.8 ms at p50 and 37.2 at p99, against 32.2 and 36.4. Both runs kept the rules. One pair is too few to show a change of 1%.

`bench quiet --cost fast` ran in the same way for efa2275 and 5648bb8. With the anchors' own drafts and no peers, TPOT at p99 was 3.6 ms each time before, and is 3.6 to 3.7 ms now. With peers as well, it is 3.8 to 4.0 ms on both.

So did `bench slow-peers --seed 70105`, for efa2275 and 9643a31. These are its TPOTs in ms. The machine had to wait for its host's processors in the first and third runs of 9643a31, so the second is the fairest.

| who drafts | efa2275, each run | 9643a31, each run |
|---|---|---|
| the anchors alone, at p50 | 37.1, 37.1, 37.1 | 40.6, 39.9, 40.8 |
| the anchors alone, at p99 | 41.0, 40.8, 41.0 | 44.8, 44.1, 45.7 |
| slow peers as well, at p50 | 35.4, 35.5, 35.2 | 42.5, 40.1, 41.8 |
| slow peers as well, at p99 | 38.3, 38.6, 39.1 | 46.3, 43.4, 45.3 |

So at the peak, the anchors' own drafts leave replies at least 8% slower than they did, and slow peers now add almost nothing to those drafts. The cause was not traced.

Some costs show only under other loads:
- Where most replies are short, they [gain less from peers](bugs/bug-113-short-replies-slower-with-peers.md).
- While a stream is out of slack, the anchor's own drafts have [a smaller reserve against wrong costs](bugs/bug-121-a-few-private-chats-crowd-other-anchors.md#cost), which makes [bug 245](bugs/bug-245-own-drafts-that-turn-costly.md) worse.
- An anchor [drafts sooner when its peers offer little](bugs/bug-244-anchor-takes-up-drafting-too-late.md#cost). In rehearsals of a quiet hour with peers, that slowed replies by 3% at p50 and 5% at p99. The peak did not change.
- New streams [avoid an anchor that has fallen behind](bugs/bug-311-slower-anchor-is-crowded.md#cost), even if it has their prefix cached. In the rehearsal that showed that bug, TPOT rose by 17% at p50, and halved at p99.
  The rule [now applies far sooner](bugs/bug-355-short-replies-to-long-prompts.md#cost). In rehearsals, that added up to a tenth to the prompt tokens that were read.
- While many requests wait for prefill, an anchor [verifies fewer of its peers' drafts](bugs/bug-495-rushed-replies-queue-for-prefill.md#cost). With honest peers and long prompts, TPOT rose by up to 2% in rehearsals. The peak did not change.
- Beside a private stream, an anchor with no draft model [verifies fewer of its peers' drafts](bugs/bug-111-slack-beside-private-chats.md#cost). With honest peers, two rehearsals moved by under 1%.
- Peers' drafts [borrow no slack](bugs/bug-71-short-replies.md). In rehearsals that takes 2% from the speed-up where many replies are short.
- With 400 clients that all ask for 8 tokens, the anchors do little but prefill. In one rehearsal with no peers, TTFT then fell from 1.6 to 0.6 s at p50, and rose from 2.2 to 6.2 s at p99. The likely cause
  is that accounts now take turns with their prompts.
- Below about 5.5 Gbit/s between anchors, standbys prefill ahead. At 0.8 Gbit/s that slowed replies by about 30% in a simulation.
- An anchor that has lost power [prefills while it waits for a quorum](bugs/bug-75-long-pause-after-forced-recovery.md), and about half of that work is wasted.
- With `--trust-disk`, each commit is synced twice. That was not timed.
- An anchor that starts [compares its log with what is on the disk, and reads it from there](bugs/bug-520-restart-after-a-failed-sync.md#cost). So it does with its snapshot. With a log of 121 MiB on a disk of 125 MB/s, a restart took about 3.7 s longer.
- A gateway's first read of an unfinished response's events [waits for a commit](bugs/bug-200-reader-is-not-a-holder.md).
  So do [later reads](bugs/bug-216-read-of-events-leaves-the-grace-running.md), unless it runs in the background, and a read that is refused still starts its grace again.
- A chat with the operator's system prompt, and a use of the tokenizer, first wait for a round trip to the leader.

The ledger's [smaller maps](bugs/bug-436-full-ledger-passes-the-memory-limit.md) take longer to change. Among 750,000 tombstones, adding one took 13 µs where it took 5, in the tests' build on a busy machine.
Expiring all of them at once took 6 to 9 s, where it took 5.

## Availability
- Two sides that may each have committed since they parted now wait for an operator to choose, where one used to erase its disks.
- So does [a restored pilot](bugs/bug-137-restored-pilot-gives-up-its-commits.md) that served a client, or [changed a key on its dashboard](bugs/bug-178-restored-pilot-loses-a-revocation.md), before it met the other servers. Their gateways [do not use it](bugs/bug-177-gateways-follow-a-restored-pilot.md) meanwhile. Every pilot takes [0.9 s longer to start](bugs/bug-144-restored-pilot-serves-within-reach.md).
- A key that a lone anchor added [is revoked](bugs/bug-234-honest-key-falls-with-its-author.md) if a cluster that has never had it revokes its author, even if it was honest. So is one that a grown cluster added, if it is [dated after that revocation](bugs/bug-235-revoked-operator-on-a-regrown-pilot.md#cost), as when an operator goes on using a key whose retirement a recovery lost.
- After a recovery on an anchor whose clock was ahead of another's when they were last compared, [more of the anchors that return wait for an operator](bugs/bug-93-wrong-clock-in-a-recovery.md#cost).
- If every surviving log predates the last change of members, or [most voters have lost their disks](bugs/bug-145-two-lost-disks-need-an-operator.md), the anchors wait for `anchors recover`. A disk counts as lost [until its anchor has caught up](bugs/bug-172-partial-copy-hides-a-lost-disk.md).
- If most voters of a recovery must copy the ledger afresh, they [do so in two turns](bugs/bug-274-restarts-while-a-recovery-waits.md). Each that cannot take its turn [delays the recovery by 2 s](bugs/bug-328-recovery-waits-for-a-voter-that-cannot-copy.md). If the source dies meanwhile, a voter [may take 5 s longer to take its log back](bugs/bug-364-slow-disk-hides-the-leader-of-a-copy.md).
- A voter that must copy the ledger afresh [takes its turn 0.2 s later](bugs/bug-365-two-slow-voters-take-one-turn.md#cost). An anchor that has restarted several times [may compact its log as soon as it serves](bugs/bug-421-restarts-put-off-compaction.md#cost), so one that was away needs a snapshot sooner.
- If most voters restart while they are still empty, after `anchors found` or `anchors recover` has ended, [the command must be repeated](bugs/bug-138-retired-anchors-with-no-record.md).
- An anchor whose process is gone for over a second loses its vote, so [another's death just after its return](bugs/bug-146-death-while-a-vote-is-returned.md) stops the service.
- While commits are slow, a running anchor that answers nothing for 1.4 s [is now evicted](bugs/bug-390-slow-commits-stretch-a-lease.md#cost), and must join again.
- A change to another vocabulary [takes 2 s longer](bugs/bug-527-new-vocabulary-erases-an-undelivered-reply.md#cost), and also waits for a gateway that fell silent or exited around the end of a reply.
  It then [refuses requests for `--grace` more](bugs/bug-564-new-vocabulary-cuts-the-grace-short.md#cost), counted from when the last gateway has caught up. That is 32 s after the last reply by default, and [up to two and a half minutes](bugs/bug-581-reads-hold-a-change-up.md#cost) while finished replies are being read.
- A change of model that has waited for an absent anchor [refuses requests twice](bugs/bug-546-hung-voter-has-requests-refused.md#cost), since the old model serves in between.
- [`draftmesh draft-model` is refused](bugs/bug-547-change-of-model-undoes-a-draft-model.md#cost) during a change of model. An anchor that misses a change of settings [loads a model twice](bugs/bug-573-absent-anchor-keeps-the-old-folder.md#cost). After a change that failed, anchors [keep the former settings](bugs/bug-572-edited-setting-keeps-the-old-model-out.md#cost).
- A hung voter keeps its vote for up to 5 minutes, and with `--trust-disk` a dead one keeps it. Bugs 89 and 90 are the price.
- A gateway that cannot reach a quorum gives 503 for the lists of models and keys, the page's settings, and keys that it has never heard of.
- The record that a chat is private is never dropped early. So a few accounts, or one patron behind a proxy, can have new private chats refused for up to a day.
- A stream that crashes its anchors is ended after nine crashes, not six, if another anchor has been lost meanwhile. While one anchor keeps restarting, it [takes 20 minutes or more](bugs/bug-170-lulls-between-bursts-end-a-stream.md), and while all do, it is only held back.
- Two voters that differ [serve nothing](bugs/bug-163-two-voters-that-differ-both-serve.md), and a key that keeps up over 145 streams a second [is refused](bugs/bug-165-full-records-lose-tombstones.md) unless the storage is raised.
- The responses of a gateway whose machine is lost [stay in progress](bugs/bug-150-lost-gateway-leaves-responses-in-progress.md) until their retention ends.
- So do those of a dead gateway [whose count no neighbour can read](bugs/bug-229-copy-speaks-for-a-silent-gateway.md#cost), as when both containers of a server were down at once.
- A gateway's file in `/dev/shm` [grows by 20 bytes a second](bugs/bug-500-full-shared-memory-loses-the-count.md#cost) in length, though not in memory.
- Those of a gateway that hung and then died [stay in progress for one more grace](bugs/bug-195-hung-gateway-is-killed.md). A late repeat of a stream whose gateway is silent gets its error a second later, or [503 during a flood of them](bugs/bug-315-late-reads-of-many-streams.md) from [its own account or from many](bugs/bug-342-one-key-takes-every-wait.md).
- After a running gateway has been [copied](bugs/bug-229-copy-speaks-for-a-silent-gateway.md), the exit of the process that keeps its id goes unseen. To expose a copy, a gateway sends each anchor ten small messages a second, and gets four.
- A gateway that has just made all its links again [waits for a second](bugs/bug-295-copy-cancels-its-originals-replies.md) before it cancels or erases the stream of a client that has left.
- A stopping gateway [waits for its last erasures](bugs/bug-332-stopping-gateway-erases-nothing.md), which takes the whole of `--drain` if there is no quorum.
- An unstored response with an `Idempotency-Key` [begins one commit later](bugs/bug-374-late-news-of-an-earlier-reader.md), and gets 503 if the quorum is lost within that commit.
- An unstored response [can be kept for `--retention`](bugs/bug-470-pause-before-a-repeat-is-attached.md) if a gateway dies unseen within 2 s of asking for it again, and its client does not return.
- It can also be kept that long in further cases of a gateway's unseen death, which the ledger cannot tell from [a slow first request](bugs/bug-471-vanished-client-erases-a-response.md) or [a paused repeat](bugs/bug-472-repeat-unknown-to-the-ledger.md). A few repeats wait for one more commit.
  Those cases include [any repeat that is left unfinished](bugs/bug-526-repeat-that-leaves-erases-a-response.md). With an `Idempotency-Key`, the erasure also [waits for TCP's acknowledgement](bugs/bug-543-written-is-taken-for-sent.md), for up to 60 s without progress.
- An unstored response whose gateway has died is kept for `--retention` if its client's repeat is [given up before it is answered](bugs/bug-372-departed-client-displaces-a-reader.md).
- A change of model [waits for a silent gateway's replies](bugs/bug-151-change-of-model-cuts-a-paused-gateways-reply.md), for up to `--retention`. Anchors that are restarted with another file while replies are unfinished [stay down](bugs/bug-153-supervisor-cancels-the-old-models-replies.md) until an operator acts.
- Three voters can be in such a dispute too, if one has [only just copied](bugs/bug-180-a-copy-outvotes-the-sound-replica.md) the leader, or did so [in the last 5 minutes](bugs/bug-238-damaged-voter-returns-to-a-copy.md) while the third had no vote. It [goes on](bugs/bug-181-sound-replica-is-overwritten.md) while a voter that differs is stopped. A follower installs a snapshot only after one more comparison, which takes a commit and a digest.
- Each snapshot is [checked by a replay of the disk](bugs/bug-181-sound-replica-is-overwritten.md), and so is a copy that no third voter can vouch for. With full storage that adds [about 120 MiB](bugs/bug-237-a-replay-doubles-the-memory.md) to an anchor's memory, and seconds to such a copy.
- A request under which two anchors have crashed [gets its 503 after 4 s](bugs/bug-189-short-stall-refuses-requests.md), and no longer at once.
- The ledger holds [four notes of the time](bugs/bug-231-grace-ends-late-on-very-slow-disks.md) for each second of the grace.
- With a `--grace` of under 4 s, a repeat that comes too late [may get its reply after all](bugs/bug-213-short-grace-cancels-an-opening.md), if it waits for a whole grace while a link breaks.
- After a change to a model of another family, peers [take up to a minute](bugs/bug-252-peers-exit-for-the-anchors-mistake.md) to ask for the new draft model.
- A stream that [fits on no anchor](bugs/bug-169-accepted-replies-give-way.md) waits without limit, and holds up a change of model.
- [Checksums](bugs/bug-164-corrupt-replica-serves-until-a-checkpoint.md) take about 7% of the storage for replies, and a quarter more memory is set aside for tombstones. A node that finds other damage with them exits. Those of the clock and the placements add about 1 µs to each command and 0.5 µs to each token.
  Those of the weights and the KV cache slow a real model's decoding by about 13%, and its prefill of a long prompt by about 20%. A failover takes about 30% more processor time. They do not apply to the stand-in.
- A leader whose memory and stored snapshot have both gone bad [is not copied](bugs/bug-236-damage-that-a-replay-repeats.md) until another voter returns or a recovery is forced. Each command has 8 bytes more.
- Each anchor [keeps the last agreed state and up to 128 MiB of commands](bugs/bug-236-damage-that-a-replay-repeats.md) in memory, and an anchor that needs a snapshot applies those commands and hashes its state once more.
- Nearly every compaction [writes the state twice](bugs/bug-370-leader-with-no-history-is-copied.md), so that this history outlasts a restart. A disk with room for it holds three states for that moment, where it held two.
- `secrets rotate --revoke-old` [needs `--recipients` once](bugs/bug-158-thief-at-the-first-meeting.md) in a cluster that was set up by hand or started afresh, or [after a founder's `join` has failed](bugs/bug-210-invitation-gives-too-much.md).
- `anchors found` [takes 3 s to refuse](bugs/bug-549-pilot-cannot-grow-after-starting-afresh.md) a folder that has a cluster's id, or all of `--wait` on a pilot that is down. `init` [waits 30 minutes](bugs/bug-550-init-fails-on-a-late-learner.md) for any server that never starts.
- In an outage, `invite`, `model` and `secrets rotate` [take 10 s longer to fail](bugs/bug-257-commands-give-up-at-a-stall.md). Beside a single voter, the last dead member [can be removed](bugs/bug-258-pilot-yields-to-a-removed-newcomer.md) only once its replacement has caught up.
- An invitation has one more field since bug 586, so `invite` and `join` must be of one release.
- A revocation of certificates [needs `--recipients`](bugs/bug-260-revocation-reaches-only-a-thief.md) if it is run from a copy of the folder that is older than a removal, or [once half of the servers have been removed](bugs/bug-261-thief-removes-the-other-anchors.md). So does that of [a lone anchor, even on a pilot's own server](bugs/bug-262-pilots-folder-trusts-its-thief.md).
- A gateway serves about 5,400 requests at once, down from 7,168.
- A prompt that [takes over 20 ms to render](bugs/bug-176-first-slow-prompts-delay-others.md) is begun twice, and an account renders one such at a time. The queue for the first tries of long prompts takes four threads, and 16 MiB of requests. While an account's replies with several schemas have overrun, those of each [rebuild one at a time](bugs/bug-185-new-costly-replies-delay-a-rebuild.md), and not two. When a second schema begins to rebuild, the account's ordinary replies have one thread in place of two until a call of the first ends.
  `/tokenize` takes a chat of [over about 400 messages](bugs/bug-249-empty-messages-fill-the-tokenizers-queue.md) as a long prompt, as a completion does. For both, [each tool call](bugs/bug-250-empty-calls-fill-the-tokenizers-queue.md) counts as 72 bytes more.
- A few schemas that were served wrongly, or only by luck rightly, now get 400. That includes one that lists [a number with more digits than a double holds](bugs/bug-183-numbers-that-doubles-round.md), or has [a `multipleOf` with nine or more decimal places](bugs/bug-211-multiple-wraps-around.md).
- The transports in `clients/` [keep up to a whole reply in memory](bugs/bug-522-slow-caller-sees-a-break-too-late.md) for a slow application, and the blocking Python one has a thread for each stream. Python's repeats [are not bound by `limits`](bugs/bug-521-resume-waits-behind-new-requests.md).
- The asynchronous transports [hold back a slow caller](bugs/bug-559-busy-caller-starves-the-readers.md): in Python for 10 ms after each 0.1 s of its work, and in both languages while another stream is resuming, which can take 25 s if that fails.
- A request with [more choices than its key's `--at-once`](bugs/bug-525-refused-choices-lose-the-repeat.md) always gets 429.

## Formats and protocols
The link's version is 13, the ledger's 19, and the disk's format 9. So efa2275 cannot be rolled to this version. Its data folder is refused with both numbers and left as it is, and the old program still serves from it.
To upgrade, [start afresh](../docs/runbooks.md#starting-afresh). The peer protocol is unchanged. A secrets folder may have four more files, and older folders still work.
Each entry of `grants.json` has one more field, so an older program cannot read a folder that this one has written.
An abandoned stream now keeps its prompt for as long as it may be revived.
