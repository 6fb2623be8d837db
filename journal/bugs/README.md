# One file for each bug
[cost-of-the-fixes.md](../cost-of-the-fixes.md) adds up what these fixes cost. Bugs 1 to 79 were found at efa2275, and the rest while their fixes were checked. Not every number is used.

Each file describes its bug as it stood at 5c974819 or earlier, and many of the mechanisms that they name have since been removed. 58 bugs were open then, and are marked here:

| mark | meaning |
|---|---|
| open | It is still open, and is in [the known issues](../../docs/known-issues.md). |
| closed since | A later design removed its cause: [streams that run to their end](../streams-run-to-their-end.md), [ledgers that are never merged](../two-ledgers.md), [keys that only the ledger changes](../keys.md) or [confirmed snapshots](../confirmed-snapshots.md). Bugs 589 and 590 had local fixes. |
| outside the promises | [No system could tell](../../docs/promises.md#what-no-system-could-tell) it from a harmless fault. The behaviour is unchanged. |

- [1](bug-01-test-waits-for-lies.md): the test with a real model waited for lies that never came.
- [2](bug-02-snapshot-test-hangs.md): the test of a stalled snapshot failed and never exited.
- [3](bug-03-returning-anchor.md): an anchor that had missed a forced recovery returned, and the two that served erased their disks.
- [4](bug-04-failed-recovery.md): after a recovery that failed, its source made a voter restart without end.
- [5](bug-05-interrupted-recovery.md): when a recovery's source died early, a good disk was erased in favour of a stale one.
- [6](bug-06-restored-pilot.md): a grown pilot's first server, restored from an old image, took over and expelled the other two.
- [7](bug-07-flipped-bit.md): with `--trust-disk`, one flipped bit lost committed entries.
- [8](bug-08-paused-gateway-loses-replies.md): a gateway that was paused or cut off for over `--grace` lost the replies of clients who had never left.
- [9](bug-09-pauses-end-an-innocent-stream.md): six pauses of anchors, with no crash, ended an innocent stream.
- [10](bug-10-unstored-response-erased-early.md): with `store: false` and an `Idempotency-Key`, a broken connection erased the running response.
- [11](bug-11-repeat-validated-before-lookup.md): a resume or a repeat was validated before its stream was looked for.
- [12](bug-12-choices-expire-apart.md): a running reply with several choices got 410 once its shortest choice had expired.
- [13](bug-13-late-decision-drops-a-fresh-reply.md): a late decision to make room dropped a reply that had only just ended.
- [14](bug-14-settings-lost-in-a-power-cut.md): a power cut soon after `init` left the settings empty.
- [15](bug-15-drafts-end-a-reply.md): drafts, a failover or a dead grammar worker ended a reply with `schema_too_costly`.
- [16](bug-16-short-of-descriptors.md): an anchor that was short of file descriptors ended replies with `schema_too_costly`.
- [17](bug-17-another-model-spells-old-tokens.md): after a restart with another model, old replies were spelt or continued by it.
- [18](bug-18-transports-end-early.md): the resuming transports returned a cut reply as whole.
- [19](bug-19-replies-break-their-schema.md): replies and tool arguments finished normally and broke their schema.
- [20](bug-20-previous-response-drops-a-message.md): `previous_response_id` dropped an assistant's message.
- [21](bug-21-chat-page-joins-answers.md): the chat page joined two different answers.
- [22](bug-22-answers-from-old-keys.md): a gateway that had not caught up gave definite wrong answers.
- [23](bug-23-retired-anchors-form-a-second-cluster.md): retired anchors, most of them erased, formed a second cluster.
- [24](bug-24-removed-anchor-joins-again.md): an anchor that was removed before it had the log joined again.
- [25](bug-25-resumed-anchor-is-removed-later.md): an anchor that had been resumed was removed later.
- [26](bug-26-false-409-for-the-page.md): a change of the page got 409 though it named no revision.
- [27](bug-27-new-model-answers-for-the-old.md): during a change of model, the new model answered requests for the old one.
- [28](bug-28-transports-give-up.md): the resuming transports gave up at a second failure.
- [29](bug-29-small-api-differences.md): three answers differed from the API document.
- [30](bug-30-privacy-lost-by-previous-response-id.md): a private chat was shown to peers when it was continued by its id.
- [31](bug-31-revoked-key-at-a-returning-gateway.md): a revoked API key was served by a gateway that had been away.
- [32](bug-32-revocation-that-revoked-nothing.md): a revocation got 204, and the key stayed in force.
- [33](bug-33-revoke-in-an-unused-folder.md): `secrets revoke` succeeded in a folder that no node used.
- [34](bug-34-join-trusted-a-revoked-certificate.md): `join` trusted a revoked certificate.
- [35](bug-35-revocation-from-an-old-folder.md): `rotate --revoke-old` from an old folder spared the stolen certificate.
- [36](bug-36-stolen-server-got-the-new-certificates.md): the runbook for a stolen server sent it the new certificates.
- [37](bug-37-private-chat-pushed-out.md): one patron could push out the record that another's chat was private.
- [38](bug-38-mistyped-host.md): a mistyped `--host` spoilt the authority for good.
- [39](bug-39-schema-cache.md): any caller could tell by timing which schemas other accounts had sent.
- [40](bug-40-smaller-holes.md): five smaller security holes.
- [41](bug-41-unwritable-log.md): a log that could not be written aborted its node.
- [42](bug-42-failing-leader-takes-a-vote.md): a failing leader took a healthy anchor's vote.
- [43](bug-43-slow-name-lookup.md): no link could be made while the first name server was down.
- [44](bug-44-lookups-starve-the-ledger.md): name lookups starved the ledger's writes.
- [45](bug-45-dead-anchor-keeps-its-vote.md): after a short stall, a dead anchor kept its vote beyond 15 s.
- [46](bug-46-json-passes-the-memory-limit.md): one patron's JSON took a gateway past 2 GiB.
- [47](bug-47-json-hidden-in-a-string.md): JSON hidden in a string escaped the memory budget.
- [48](bug-48-stalled-https-connections.md): stalled HTTPS connections with no key took a gateway past 1.5 GiB.
- [49](bug-49-refused-schemas.md): schemas that were refused took an anchor to 1.7 GiB.
- [50](bug-50-readers-stall-a-gateway.md): readers of one running stream stalled a gateway.
- [51](bug-51-flood-delays-health-checks.md): a caller with no key made `/health` take 20 s for everyone behind a proxy.
- [52](bug-52-detokenize-fills-a-link.md): `/detokenize` filled a gateway's link to an anchor.
- [53](bug-53-cancelled-prompts-are-not-refunded.md): cancelled prompts were never refunded.
- [54](bug-54-a-pause-is-learnt-as-a-cost.md): one pause made an anchor starve later prompts.
- [55](bug-55-short-streams-starve-other-keys.md): one key's short streams got another key refused, or kept it waiting.
- [56](bug-56-flapping-anchor-starves-a-stream.md): one anchor that crashed again and again starved a stream while two healthy ones were idle.
- [57](bug-57-hung-model-pauses-replies.md): a hung model paused replies for a minute, and was given new requests.
- [58](bug-58-small-gateway-closes-its-links.md): a gateway with a small `--max-connections` closed its own links over and over.
- [59](bug-59-failed-invitation-wedges-a-pilot.md): one failed invitation wedged a pilot.
- [60](bug-60-removed-founder-could-not-be-invited.md): the founder with the highest number, once removed, could never be invited again.
- [61](bug-61-gateways-dropped-a-replacement.md): when a replaced server booted, gateways dropped its replacement.
- [62](bug-62-invite-during-a-change-of-model.md): a server that was invited during a change of model brought a pilot down.
- [63](bug-63-model-passes-its-trial-and-cannot-start.md): a model passed its trial and then aborted every anchor, with no way back.
- [64](bug-64-model-upload-fills-the-disk.md): a model that was too large for the disk stopped serving anchors.
- [65](bug-65-starting-afresh-after-a-replacement.md): starting afresh failed once a founder had been replaced.
- [66](bug-66-removed-anchor-keeps-terminals.md): a removed anchor kept its places for a join token's terminals for ever.
- [67](bug-67-stream-crashes-anchors-after-a-token.md): a stream that crashed its anchor after each token was never ended.
- [68](bug-68-liars-stop-own-drafts.md): liars that reconnected switched off an anchor's own drafts.
- [69](bug-69-echoed-forced-tokens.md): a peer that echoed forced tokens made a reply with a schema 4 times slower.
- [70](bug-70-private-chats-and-selective-peers.md): one private chat switched off the defence against selective peers.
- [71](bug-71-short-replies.md): short replies took more than 1.2 times as long with bad peers.
- [72](bug-72-pongs-of-zeros.md): pongs of zeros escaped the limit on messages that were not asked for.
- [73](bug-73-slow-anchors-admit-too-much.md): under overload, slow anchors admitted too much.
- [74](bug-74-slow-disks-stretch-retention.md): on slow disks, text was kept four times as long as `--retention`.
- [75](bug-75-long-pause-after-forced-recovery.md): a forced recovery paused replies for over 8.5 s.
- [76](bug-76-long-failover-on-gigabit-ethernet.md): on Gigabit Ethernet, one anchor's loss paused replies for about 2 s.
- [77](bug-77-lost-link-pauses-replies.md): the loss of one gateway's link to one anchor paused replies.
- [78](bug-78-two-voters-then-a-crash.md): after one anchor's long absence, another's crash stopped the service.
- [79](bug-79-restart-after-a-death.md): two of three serve nothing if one restarts just after another's death.
- [80](bug-80-decision-applied-to-another-request.md): the leader's decision on one request could be applied to another.
- [81](bug-81-pause-before-the-answer.md): a reply was lost if its gateway was paused while the stream was being opened.
- [82](bug-82-repeat-after-a-revival.md): a repeat got 422 once the response that it continued had been revived.
- [83](bug-83-revival-in-progress.md): a stream that was being revived could expire, or be reported as cancelled.
- [85](bug-85-forced-recovery-hides-a-removal.md): a thief's forced recovery hid a removal from `rotate --revoke-old`.
- [86](bug-86-thief-answers-for-a-recipient.md): a thief on the path of `rotate --revoke-old` could answer for a recipient.
- [87](bug-87-gateway-replaces-the-anchors-files.md): a gateway could replace the anchor's files, and so become an anchor.
- [88](bug-88-one-anchor-keeps-a-model-that-two-cannot-start.md): one anchor held the cluster to a model that the other two could not start.
- [89](bug-89-crash-beside-a-hung-voter.md): two of three serve nothing if one restarts while the third is hung.
- [90](bug-90-trusted-disk-lost-beside-a-dead-voter.md): with `--trust-disk`, an anchor that loses its disk waits for a third that is long dead.
- [91](bug-91-returning-voters-split-the-ledger.md): voters that returned together served beside the learner that had been recovered.
- [93](bug-93-wrong-clock-in-a-recovery.md) (closed since): a wrong clock made anchors give up what they had committed after a recovery's order.
- [94](bug-94-recovery-overlooks-a-log-set-aside.md): a recovery overlooked a survivor's log that had been set aside.
- [95](bug-95-good-pilot-taken-for-an-old-copy.md): a pilot with a good disk was taken for an old copy, and lost its commits.
- [97](bug-97-sdk-test-races-the-grace.md): a test of the resuming transports failed on a busy machine.
- [101](bug-101-tokens-swamp-a-gateway.md): one key's log probabilities swamped a gateway's links.
- [110](bug-110-cancelled-response-goes-on.md): a response that was read as cancelled went on.
- [111](bug-111-slack-beside-private-chats.md): beside private chats, short replies took over 1.14 times as long as with no drafts.
- [112](bug-112-bound-read-one-double-off.md): a reply ended with `stop` outside its schema's bounds.
- [113](bug-113-short-replies-slower-with-peers.md): at peak, the shortest replies were slower with peers than with none.
- [120](bug-120-drafts-in-the-prefill-pass.md): drafts in the pass that ended a prefill were outside every stream's slack.
- [121](bug-121-a-few-private-chats-crowd-other-anchors.md): a few private chats crowded the streams that peers failed onto the other anchors.
- [125](bug-125-random-crashes-end-an-innocent-stream.md): frequent crashes with another cause could end an innocent stream.
- [129](bug-129-quick-prompts-hide-slow-ones.md): quick prompts between slow ones let a few addresses delay everyone's tokenizing.
- [130](bug-130-one-patron-behind-a-proxy.md): behind a proxy, one patron can get all the others a 429.
- [133](bug-133-voters-beside-a-learner-with-a-slow-clock.md): returning voters served beside a recovered learner whose clock was slow.
- [137](bug-137-restored-pilot-gives-up-its-commits.md) (outside the promises): a restored pilot gave up what it had confirmed, and still answers from its old image while it is cut off.
- [138](bug-138-retired-anchors-with-no-record.md) (outside the promises): retired anchors that had no record of their successors formed a second cluster.
- [139](bug-139-restart-with-another-file-cuts-replies.md): restarting every anchor with another model's file cut the running replies.
- [140](bug-140-going-back-erases-stored-replies.md): going back to the old model erased the replies that the new one had stored.
- [141](bug-141-cpu-time-decides-a-costly-reply.md): a machine's speed decided whether a very costly schema ended its reply.
- [142](bug-142-cut-back-voters-resume-the-old-branch.md): voters that had been cut back for a recovery resumed the old branch.
- [143](bug-143-copy-brought-back-stays.md): a copy of a ledger that the operator brought back was never deleted.
- [144](bug-144-restored-pilot-serves-within-reach.md): a restored pilot served from its old image although the others could reach it.
- [145](bug-145-two-lost-disks-need-an-operator.md): if most voters lose their disks at once, service waits for an operator.
- [146](bug-146-death-while-a-vote-is-returned.md): service stops if an anchor dies while one that has just restarted is getting its vote back.
- [147](bug-147-interrupted-founding-needs-an-operator.md): a founding that was interrupted just after its first command waited for an operator.
- [148](bug-148-sdk-test-races-its-replies.md): a test of the Responses API raced its own replies.
- [149](bug-149-live-gateway-taken-for-dead.md): a gateway that was only cut off was taken for dead, and its client lost its reply.
- [150](bug-150-lost-gateway-leaves-responses-in-progress.md) (closed since): the responses of a gateway whose machine is lost stay in progress.
- [151](bug-151-change-of-model-cuts-a-paused-gateways-reply.md): a change of model cut the replies of a paused gateway.
- [152](bug-152-text-erased-early-after-a-stall.md): a reply that ended during a stall of the disks was erased seconds early.
- [153](bug-153-supervisor-cancels-the-old-models-replies.md): a supervisor's restarts cancelled the replies that were kept for the old model.
- [154](bug-154-a-replay-runs-out-of-fuel.md): replaying a reply could end it with `schema_too_costly`.
- [155](bug-155-hung-worker-stalls-its-reply.md): a sandbox worker that hung stalled its reply for ever.
- [156](bug-156-extended-replies-delay-others.md): replies whose time had been extended delayed their account's other costly replies.
- [157](bug-157-thief-joins-before-the-removal.md): a thief who joined before the removal was sent the new certificates.
- [158](bug-158-thief-at-the-first-meeting.md): a thief who was the first to be met at a server's address got the new certificates.
- [159](bug-159-old-disk-proves-a-server.md): an old disk of a server could still prove that it was that server.
- [163](bug-163-two-voters-that-differ-both-serve.md): two voters that differed both went on serving.
- [164](bug-164-corrupt-replica-serves-until-a-checkpoint.md) (outside the promises): a corrupt replica serves until the next checkpoint.
- [165](bug-165-full-records-lose-tombstones.md): when the tombstones were full, an erased request could start again.
- [166](bug-166-stopped-anchor-keeps-text.md) (outside the promises): a stopped anchor keeps text past the retention.
- [167](bug-167-gateway-misses-every-replacement.md) (outside the promises): a gateway that is away while all its anchors are replaced never finds the cluster.
- [168](bug-168-returning-anchor-gets-no-share.md): with very few peers, an anchor that returns gets no new streams.
- [169](bug-169-accepted-replies-give-way.md): an accepted stream was ended when no anchor was large enough for it.
- [170](bug-170-lulls-between-bursts-end-a-stream.md): lulls between crashes with another cause still ended innocent streams.
- [171](bug-171-excluded-bound-is-written.md): a reply could be the very bound that its schema excluded.
- [172](bug-172-partial-copy-hides-a-lost-disk.md): a voter that had copied only part of the log hid the loss of its disk, and commits were silently lost.
- [173](bug-173-late-acknowledgements-pause-replies.md): one caller's large requests paused every reply on a slow link.
- [176](bug-176-first-slow-prompts-delay-others.md): the first slow prompts of a few accounts delayed everyone's tokenizing. What is left is that they delay prompts over 128 KiB and other slow ones, and that dozens of accounts can still delay any.
- [177](bug-177-gateways-follow-a-restored-pilot.md): the intact servers' gateways followed a restored pilot, and then shut out their own anchors.
- [178](bug-178-restored-pilot-loses-a-revocation.md): a restored pilot discarded a revocation that it had confirmed.
- [179](bug-179-stored-streams-overfill-the-tombstones.md): two busy keys could have every other account refused.
- [180](bug-180-a-copy-outvotes-the-sound-replica.md): a copy of a corrupt leader could outvote the sound replica.
- [181](bug-181-sound-replica-is-overwritten.md): a sound voter that fell behind a corrupt leader was overwritten.
- [182](bug-182-stranded-stream-wedges-the-cluster.md): a stream that fitted nowhere wedged a drain, and made an outage of a change of model.
- [183](bug-183-numbers-that-doubles-round.md): a reply's number could miss its schema by less than a double. What is left is that a few doubles are refused.
- [184](bug-184-starved-worker-taken-for-hung.md): a worker that was waiting for a processor was taken to have hung.
- [185](bug-185-new-costly-replies-delay-a-rebuild.md): a key's new costly replies delayed its replies that rebuild. Long calls now run in slices.
- [186](bug-186-crashes-that-mimic-or-hide-a-deadly-stream.md) (outside the promises): crashes with another cause can mimic a deadly stream, or hide one.
- [187](bug-187-advice-for-unfinished-replies-fails.md): the advice of anchors that refused another model did not always work.
- [188](bug-188-abandoned-reply-outlives-its-model.md): an abandoned reply outlived the model whose replies had been cancelled.
- [189](bug-189-short-stall-refuses-requests.md): a stall of half a second had requests refused with 503.
- [193](bug-193-stranded-stream-waits-without-limit.md): a stream waits without limit for room in caches that have shrunk.
- [194](bug-194-slow-disks-stretch-the-grace.md): on slow disks, a stream that no one read ran on long after its grace.
- [195](bug-195-hung-gateway-is-killed.md): a client that waited on a hung gateway lost its reply when that gateway was killed.
- [200](bug-200-reader-is-not-a-holder.md): a client that resumed a response by its id lost the rest when its new gateway was cut off.
- [201](bug-201-twin-machines.md): a gateway on a copy of a running virtual machine could be taken for dead.
- [202](bug-202-machine-never-identified.md): an anchor that was once short of descriptors never saw a gateway exit again.
- [204](bug-204-gateways-ignore-a-pilot-after-a-removal.md): a pilot that removed a newcomer could be ignored by its own gateways.
- [205](bug-205-revoked-operator-adds-a-key.md): a revoked operator key could add a key through a restored pilot.
- [206](bug-206-gateway-follows-a-pilot-after-a-recovery.md): after a forced recovery, an intact server's gateway could still use a restored pilot.
- [210](bug-210-invitation-gives-too-much.md): an invitation could leak a server's key, and an inviter could choose where root writes.
- [211](bug-211-multiple-wraps-around.md): a release build wrote numbers that were not multiples of `multipleOf`.
- [212](bug-212-slow-stream-beside-rare-crashes.md): an anchor that crashed every few minutes ended a slow, harmless stream.
- [213](bug-213-short-grace-cancels-an-opening.md): with a short `--grace`, a client lost its reply if its gateway was cut off before the first answer.
- [216](bug-216-read-of-events-leaves-the-grace-running.md): a response that was resumed by its id late in its grace could still be cancelled.
- [217](bug-217-gateway-copied-while-it-runs.md): a gateway that was running when its virtual machine was copied could be taken for dead.
- [220](bug-220-liars-slow-one-anchor.md): at peak, peers that drafted far ahead could slow one anchor's replies by over 1.2 times.
- [223](bug-223-late-resume-restarts-a-stream.md): a resume that came too late could restart a stream that a silent gateway still held.
- [227](bug-227-client-that-left-a-hung-gateway.md) (closed since): a client that left a hung gateway can resume long after its grace.
- [228](bug-228-hung-gateway-dies-unseen.md) (closed since): a client that waited on a hung gateway is refused until that gateway's exit has been seen.
- [229](bug-229-copy-speaks-for-a-silent-gateway.md) (closed since): the copy of a running gateway can end the original's streams, if that falls silent as the copy is made.
- [230](bug-230-late-resume-at-the-same-gateway.md) (closed since): a late resume can restart a stream if it waits on the gateway that its client had left.
- [231](bug-231-grace-ends-late-on-very-slow-disks.md) (closed since): where commits take seconds, a stream that no one reads still stops late.
- [232](bug-232-revoked-operator-revokes-honest-keys.md) (closed since): a revoked operator key can revoke honest keys through a restored pilot.
- [233](bug-233-power-cut-during-a-promotion.md): a loss of all power during a promotion could leave no anchor that could be elected.
- [234](bug-234-honest-key-falls-with-its-author.md) (closed since): an honest key from a pilot is revoked if a cluster that never had it revokes its author.
- [235](bug-235-revoked-operator-on-a-regrown-pilot.md) (closed since): a revoked operator key could add a key through a restored pilot that had grown again, and still can if its clock is slow.
- [236](bug-236-damage-that-a-replay-repeats.md): damage that a replay repeats could overwrite a sound voter that was away.
- [237](bug-237-a-replay-doubles-the-memory.md): the replay of the disk doubled an anchor's memory.
- [238](bug-238-damaged-voter-returns-to-a-copy.md) (closed since): a damaged voter that returns to a leader and its copy stops the service.
- [239](bug-239-unchecked-state-becomes-the-baseline.md): a state that could not be checked was taken for sound by later replays.
- [240](bug-240-timed-trials-end-a-harmless-stream.md): an attempt at bug 186 ended harmless streams, and was taken out.
- [241](bug-241-placement-hides-damage.md): an anchor kept running when placement found damage in its memory.
- [242](bug-242-requests-copy-the-page.md): each request took its own copy of the chat page's settings.
- [244](bug-244-anchor-takes-up-drafting-too-late.md): after very good peers, an anchor took up its own drafting too late.
- [245](bug-245-own-drafts-that-turn-costly.md): an anchor's own drafts keep too small a reserve against wrong costs.
- [247](bug-247-one-schema-rebuilds-on-one-thread.md): honest replies that shared one schema rebuilt on one thread, while the other stood idle.
- [248](bug-248-turns-tell-anothers-schema.md): a costly reply's turns could tell whether another patron had the same schema.
- [249](bug-249-empty-messages-fill-the-tokenizers-queue.md): requests to `/tokenize` with thousands of empty messages filled an anchor's memory.
- [250](bug-250-empty-calls-fill-the-tokenizers-queue.md): chats with thousands of empty tool calls did the same.
- [251](bug-251-right-anchor-exits.md): the anchor with the right model exited when the other two had the wrong one.
- [252](bug-252-peers-exit-for-the-anchors-mistake.md): peers exited when the anchors were started with the wrong model.
- [253](bug-253-long-unstreamed-replies.md) (open): an unstreamed reply can take over 90 s.
- [254](bug-254-gateway-follows-an-old-folder.md): a running gateway followed retired anchors that its folder listed.
- [255](bug-255-peer-keeps-a-refused-model.md): a peer kept a draft model that the anchors refused.
- [257](bug-257-commands-give-up-at-a-stall.md): an operator's command gave up at an election, or at a stall of a second.
- [258](bug-258-pilot-yields-to-a-removed-newcomer.md): a pilot gave up its ledger for that of a newcomer that it had removed.
- [259](bug-259-revocation-ignores-a-stalled-witness.md): a revocation ignored what a stalled anchor knew of a removal.
- [260](bug-260-revocation-reaches-only-a-thief.md): a revocation that reached only a thief reported success.
- [261](bug-261-thief-removes-the-other-anchors.md): a thief's own removals made it the only recipient of a revocation.
- [262](bug-262-pilots-folder-trusts-its-thief.md): a copy of a pilot's folder sent a revocation to that server's thief.
- [263](bug-263-first-founder-forgets-the-others.md): the first founder to join could drop the others from its folder's list.
- [268](bug-268-plain-crash-begins-a-grace.md): a plain crash of a gateway that was seen late began a new grace.
- [269](bug-269-gateway-wakes-and-dies.md): a client lost its reply if its hung gateway woke for a moment and then died.
- [270](bug-270-paused-anchor-disproves-an-exit.md): an anchor that woke from a pause could have a gateway's real exit disbelieved.
- [271](bug-271-late-reads-fill-a-link.md): late reads of one stream could shut out a gateway's other callers.
- [273](bug-273-revoked-keys-stall-the-ledger.md): many keys from a revoked operator key could stall the ledger.
- [274](bug-274-restarts-while-a-recovery-waits.md): voters that had to copy the ledger afresh kept restarting, and no recovery could be ordered.
- [284](bug-284-new-anchor-stays-ignored.md): a gateway could go on ignoring a new anchor that had been a moment behind.
- [295](bug-295-copy-cancels-its-originals-replies.md): the copy of a running gateway cancelled the replies that its original was sending.
- [300](bug-300-pause-between-the-choices-of-a-resume.md): a resume with several choices lost its reply if its gateway was paused before it had asked for them all.
- [301](bug-301-pause-before-a-read-of-events.md): a client that resumed a response's events lost them if its gateway was paused before the answer.
- [303](bug-303-newcomer-advises-a-recovery.md): a joining anchor advised a forced recovery that it did not need.
- [311](bug-311-slower-anchor-is-crowded.md): beside very good peers, an anchor that fell behind the others was crowded.
- [315](bug-315-late-reads-of-many-streams.md): late reads of many streams could shut out a gateway's other callers.
- [316](bug-316-fifth-reader-is-turned-away.md): a fifth reader of a dead gateway's stream was told that it had stopped.
- [317](bug-317-anchors-that-wake-in-turn.md) (closed since): anchors that wake in turn can have a gateway's real exit disbelieved.
- [328](bug-328-recovery-waits-for-a-voter-that-cannot-copy.md): a recovery waited for ever for a voter that could not copy the ledger.
- [329](bug-329-waiting-voter-interrupts-a-copy.md): a voter that waited to copy the ledger kept interrupting the one that was copying it.
- [332](bug-332-stopping-gateway-erases-nothing.md): a stopping gateway did not have its last unstored response erased.
- [333](bug-333-new-id-keeps-unstored-responses.md) (closed since): a copied gateway that takes a new id does not erase the unstored responses that it was sending.
- [334](bug-334-cancellation-lost-on-a-dead-link.md): a cancellation was lost if its link was already dead.
- [337](bug-337-snapshot-is-used-before-it-is-verified.md): a follower acted on a leader's snapshot before it had verified it.
- [338](bug-338-check-overtakes-a-slow-snapshot.md): a sound leader with a slow, damaged disk could refuse to be copied.
- [342](bug-342-one-key-takes-every-wait.md): one key's late repeats could get another account's client a 503.
- [345](bug-345-timely-resume-taken-for-late.md): a fix for bug 230 refused some clients that had come back in time, and was undone.
- [346](bug-346-long-grace-slows-every-round.md): with a very long grace, the fix of bug 231 made every round of the ledger slower and slower.
- [350](bug-350-corrected-clock-keeps-anchors-out.md): after a suspension or a corrected clock, the anchors that a recovery left out did not rejoin.
- [355](bug-355-short-replies-to-long-prompts.md): peers that rushed short replies to long prompts slowed the slowest replies.
- [359](bug-359-new-accounts-pass-a-quick-one.md): new accounts' slow prompts went ahead of a quick one that had come first.
- [360](bug-360-long-list-taken-for-slow.md): a short prompt with a long list waited behind other accounts' slow ones.
- [364](bug-364-slow-disk-hides-the-leader-of-a-copy.md): voters with slow disks were still interrupted while they copied the ledger.
- [365](bug-365-two-slow-voters-take-one-turn.md): voters with very slow disks could set their logs aside together, again and again.
- [370](bug-370-leader-with-no-history-is-copied.md) (closed since): a damaged leader that has no history is still copied, and can overwrite a sound voter that is away.
- [372](bug-372-departed-client-displaces-a-reader.md): a client that had already left became the latest reader of its unstored response.
- [373](bug-373-check-comes-before-a-snapshot.md): a check that had its turn could still leave a snapshot with nothing to replay from.
- [374](bug-374-late-news-of-an-earlier-reader.md): late news of an earlier reader displaced the one that had an unstored response.
- [379](bug-379-endless-grace-stops-every-anchor.md): the longest possible grace stopped every anchor for good.
- [380](bug-380-damaged-count-erases-replies.md): one bad bit in a leader's count of the time erased every finished reply.
- [377](bug-377-later-slow-prompts-go-first.md): slow prompts that came later got ordinary ones refused.
- [388](bug-388-late-opening-keeps-an-unstored-response.md) (closed since): an unstored response that is opened too late for its client is kept.
- [389](bug-389-given-up-repeat-begins-no-grace.md) (closed since): after a gateway's death, a repeat that is given up does not begin the grace.
- [390](bug-390-slow-commits-stretch-a-lease.md): slow commits stretched a silent anchor's lease, so its replies paused for up to 12 s.
- [393](bug-393-dead-gateways-late-reader-keeps-a-response.md) (closed since): a dead gateway's reader that is attached late keeps a response that has been sent.
- [414](bug-414-failover-takes-many-slow-commits.md) (open): a failover takes over 5 s where commits take about a second.
- [421](bug-421-restarts-put-off-compaction.md): an anchor that kept restarting never compacted its log, and kept erased text.
- [435](bug-435-three-crashes-without-shared-memory.md): without shared memory, three crashes in turn pause replies for over 5 s.
- [436](bug-436-full-ledger-passes-the-memory-limit.md): a full ledger takes an anchor past 1.5 GiB.
- [442](bug-442-anchor-cannot-read-the-count.md): under the Debian package, an anchor could not read the count of the gateway beside it.
- [443](bug-443-old-copy-hides-a-second-lost-disk.md) (outside the promises): an old copy of one disk hides the loss of a second.
- [449](bug-449-pipe-in-the-place-of-a-marker.md): a pipe or a link in the place of a gateway's file was opened by its anchor.
- [456](bug-456-long-call-is-hashed-at-every-token.md): a gateway hashed all of an unfinished tool call at every token.
- [463](bug-463-restoring-a-snapshot-stalls-the-replica.md): restoring a snapshot stalled the rest of the replica.
- [464](bug-464-history-fills-the-disk.md): a history could take the last of the disk from the log.
- [465](bug-465-emptying-a-voter-does-not-end-a-dispute.md): emptying a voter did not end a dispute that an upgrade began.
- [470](bug-470-pause-before-a-repeat-is-attached.md): an unstored response was erased if its repeat's gateway was paused just after asking for it.
- [471](bug-471-vanished-client-erases-a-response.md) (closed since): a late request whose client has vanished erases the response under its repeat.
- [472](bug-472-repeat-unknown-to-the-ledger.md) (closed since): an unstored response is erased while a repeat that the ledger does not expect waits on a paused gateway.
- [477](bug-477-clock-set-back-puts-off-compaction.md): after its clock was set back, an anchor that kept restarting still never compacted its log.
- [495](bug-495-rushed-replies-queue-for-prefill.md): beside peers that rush short replies, requests queue for prefill.
- [500](bug-500-full-shared-memory-loses-the-count.md): a gateway that ran while shared memory was full left its responses in progress.
- [501](bug-501-compose-file-outside-the-specification.md): `compose.yml` had a mount option that the specification does not allow there.
- [510](bug-510-count-outgrows-a-limit-on-files.md): a limit on the size of files stopped a gateway that had run for long.
- [520](bug-520-restart-after-a-failed-sync.md): an anchor that restarted after a failed sync lost its ledger at the next reboot.
- [521](bug-521-resume-waits-behind-new-requests.md): a Python transport's resume waited for a connection behind new requests.
- [522](bug-522-slow-caller-sees-a-break-too-late.md): a slow caller of the transports saw a break only after the grace.
- [523](bug-523-compressed-streams-cannot-be-read.md): the Python transports could read no stream behind a proxy that compresses.
- [524](bug-524-repeated-deletion-gets-404.md): a deletion that a transport repeated got 404 although it had succeeded.
- [525](bug-525-refused-choices-lose-the-repeat.md): the repeat of a refused request with several choices got 200, and was then cancelled.
- [526](bug-526-repeat-that-leaves-erases-a-response.md): a repeat that failed or left erased an unstored response under the client that still waited.
- [527](bug-527-new-vocabulary-erases-an-undelivered-reply.md): a change to another vocabulary erased a finished reply that a silent gateway had yet to fetch.
- [528](bug-528-tagged-argument-is-rounded.md): a tool's number was rounded if the model wrote it between tags.
- [529](bug-529-anchor-aborts-as-it-ends.md): an anchor that was ending under load could panic.
- [535](bug-535-change-by-hand-erases-a-last-reply.md) (closed since): a change of vocabulary by hand can erase a reply whose gateway has just failed.
- [538](bug-538-slow-reader-is-cut-off.md): a client that read a long reply slowly but steadily was cut off.
- [539](bug-539-refused-request-keeps-its-first-choices.md) (closed since): a request with several choices can be refused while some of them run.
- [540](bug-540-choices-of-two-models.md): one completion could have choices from two models.
- [541](bug-541-long-install-after-a-recovery.md): after a forced recovery, an anchor never rejoined if the snapshot took over 5 s to install.
- [542](bug-542-dot-allows-a-carriage-return.md): `.` and `\s` in a pattern allowed characters that JSON Schema's do not.
- [543](bug-543-written-is-taken-for-sent.md): an unstored response was erased although the path to its client had dropped it.
- [544](bug-544-acknowledged-is-taken-for-read.md) (closed since): an unstored response is erased once a proxy has it, although its client may not.
- [546](bug-546-hung-voter-has-requests-refused.md): during a change of model, one hung anchor had every new request refused for minutes.
- [547](bug-547-change-of-model-undoes-a-draft-model.md): a change of model that was waiting undid a confirmed change of the draft model.
- [548](bug-548-crash-during-a-change-of-settings.md): an anchor that crashed during a change of `chat-template` could not start again.
- [549](bug-549-pilot-cannot-grow-after-starting-afresh.md): a pilot that had started afresh could not grow.
- [550](bug-550-init-fails-on-a-late-learner.md): `init` failed if a fourth server was still loading its model.
- [551](bug-551-new-server-lacks-the-privacy-level.md): a new server lacked a privacy level that was set in the environment.
- [553](bug-553-dropped-pages-cannot-be-read.md): after a failed sync, the first fix of bug 520 kept an anchor from starting until a reboot.
- [554](bug-554-copied-snapshot-is-not-synced.md): a snapshot that an operator had copied into place was never synced.
- [555](bug-555-template-arguments-are-ignored.md): `chat_template_kwargs` was ignored with no error.
- [556](bug-556-escaped-reference-finds-another-schema.md): a `$ref` with an escape could find another definition.
- [557](bug-557-narrowed-key-escapes-its-schema.md): a key with U+0085 or U+FEFF could escape its pattern's schema.
- [558](bug-558-earlier-call-is-rounded-in-the-prompt.md): a number in an earlier call was rounded in the next turn's prompt.
- [559](bug-559-busy-caller-starves-the-readers.md): an application that blocked its event loop between events still lost a stream.
- [560](bug-560-blocked-event-loop-cannot-resume.md) (closed since): a stream is lost if the application leaves its event loop no time to resume it.
- [563](bug-563-new-vocabulary-erases-a-backlog.md): a change to another vocabulary erased replies that a returning gateway was still fetching.
- [564](bug-564-new-vocabulary-cuts-the-grace-short.md): a change to another vocabulary erased a reply before its client's grace had passed.
- [565](bug-565-slow-client-outlasts-a-change.md) (closed since): a client that is far behind cannot resume after a change to another vocabulary.
- [567](bug-567-start-needs-room-for-a-second-log.md): on a copy-on-write disk, a start needed room for a second log.
- [568](bug-568-evicted-pages-need-a-reboot.md) (outside the promises): after a failed sync, an anchor may not start until its machine is rebooted.
- [569](bug-569-selective-peers-slow-short-replies.md): peers that fail one chat in four slow short replies to long prompts.
- [570](bug-570-first-request-gets-410.md): a first request with several choices could get 410.
- [571](bug-571-refused-repeat-starts-its-choices-later.md): a repeat that had been refused started its choices long afterwards.
- [572](bug-572-edited-setting-keeps-the-old-model-out.md): if a setting had been edited too, a new model that would not start was never changed back.
- [573](bug-573-absent-anchor-keeps-the-old-folder.md): an anchor that was down during a change of settings kept the former draft model.
- [574](bug-574-repeated-order-drops-its-draft-model.md): repeating a change of model dropped the draft model that came with it.
- [575](bug-575-failed-sync-on-btrfs.md): on btrfs, a failed sync lost the ledger again.
- [576](bug-576-copied-snapshot-after-a-failed-sync.md): a copied snapshot was lost if its first sync failed.
- [577](bug-577-fin-is-counted-as-a-byte.md): over TLS, an unstored response was kept for the grace if its client closed the connection.
- [578](bug-578-flags-and-escapes-are-misread.md): two rare schemas still got replies that did not fit.
- [579](bug-579-idle-connection-looks-open.md): an idle connection looked open after the gateway had stopped reading it.
- [580](bug-580-gateway-falls-silent-while-fetching.md): a new vocabulary erased the replies of a gateway that fell silent while it was behind.
- [581](bug-581-reads-hold-a-change-up.md): any caller could hold a change of vocabulary up, while all requests were refused.
- [582](bug-582-health-hides-resumes.md) (closed since): a load balancer that asks `/health` keeps clients from resuming.
- [583](bug-583-change-to-the-current-folders-name.md): a change back to an earlier fingerprint stopped every anchor for good.
- [584](bug-584-refused-repeat-leaves-its-draft-model.md): a refused repeat of a change of model left its draft model behind.
- [585](bug-585-simultaneous-repeats-drop-the-draft-model.md): simultaneous repeats of a change of model dropped its draft model.
- [586](bug-586-invitation-lacks-the-former-settings.md): a server that was invited after a failed change of settings never started.
- [587](bug-587-long-hang-uses-up-the-wait.md): after a gateway's long hang, a new vocabulary erased replies that were being resumed.
- [588](bug-588-fetches-keep-other-gateways-awaited.md) (closed since): a change of vocabulary can wait for a gateway that is owed nothing.
- [589](bug-589-two-commands-mix-their-draft-models.md) (closed since): two `draftmesh model` commands for one model can mix up their draft models.
- [590](bug-590-copied-log-after-a-failed-sync.md) (closed since): a log that has just been copied can be lost if its first sync fails.

[verdicts.md](verdicts.md) gives the verdict on each promise at 5c974819.

## Found at 7f81f9e2, or since
Bugs 601 to 693 were that release's known issues. Those from 700 on were found by independent checks. A bug with no mark is fixed.

- [601](bug-601-restart-after-a-death.md) (open): two of three serve nothing after a restart beside a dead anchor.
- [602](bug-602-death-after-a-long-cut.md) (open): an anchor dies before one that was cut off has its vote back.
- [603](bug-603-death-during-a-return.md) (open): an anchor dies while another is returning.
- [604](bug-604-crash-beside-a-hung-anchor.md) (open): an anchor restarts while another is hung.
- [605](bug-605-trusted-disk-lost-beside-a-dead-anchor.md) (open): a trusted disk is lost beside a dead anchor.
- [606](bug-606-restart-after-a-sites-loss.md) (open): a voter restarts just after another site's loss.
- [607](bug-607-most-disks-lost.md) (open): most voters lose their disks.
- [608](bug-608-three-crashes-in-turn.md) (open): three crashes in turn pause replies for over 5 s.
- [609](bug-609-recovery-with-no-head-start.md) (open): a recovery that is forced at once pauses replies for too long.
- [610](bug-610-overbooked-host.md) (open): replies pause on an overbooked host.
- [611](bug-611-unstreamed-reply-in-an-overload.md) (open): an unstreamed reply takes over 90 s in an overload.
- [612](bug-612-full-ledger-and-full-grammars.md): a full ledger and full grammars passed 1.5 GiB.
- [613](bug-613-short-reply-and-costly-drafts.md) (open): drafts that turn costly slow a reply that ends early.
- [614](bug-614-cost-that-looks-like-noise.md): the cost of drafts went unseen in a larger batch.
- [615](bug-615-very-short-replies-and-selective-peers.md): selective peers slowed very short replies.
- [616](bug-616-thousands-of-hostile-peers.md) (open): thousands of hostile connections slowed anchors.
- [617](bug-617-slow-newcomers-open-chats.md): hostile newcomers read four times their share of the chats.
- [618](bug-618-hostile-peers-on-few-cores.md) (open): hostile peers slow short replies where cores are short.
- [620](bug-620-returning-anchor-gets-no-streams.md): with few peers, an anchor that returned got no new streams.
- [621](bug-621-one-key-fills-the-cache.md): one key's long replies had others refused.
- [622](bug-622-slow-prompts-delay-others.md) (open): slow prompts delay those of other accounts.
- [623](bug-623-schemas-that-turn-costly-together.md): schemas that turned costly together paused their key's other replies.
- [624](bug-624-system-prompt-charged-to-an-address.md): an address was charged for the operator's system prompt.
- [628](bug-628-same-name-is-one-row.md): terminals with one join token and host name are listed as one.
- [629](bug-629-forgotten-cells-totals-vanish.md): a forgotten cell's totals and terminals vanished.
- [630](bug-630-counts-out-by-a-pass.md): terminals' counts of tokens are lost in a crash, or out by one pass.
- [631](bug-631-no-drafts-for-long-texts.md): a terminal sends no drafts for a text that is too long for its memory.
- [632](bug-632-newcomers-wait-for-a-trial.md): newcomers waited for a trial after others had left.
- [633](bug-633-honest-peers-quarantined.md): honest peers were quarantined for being late.
- [637](bug-637-prediction-overstates-peers.md): `predict` overstated what peers gain under load.
- [639](bug-639-forgotten-cells-key-gets-a-second-reply.md): a forgotten cell's key got a second reply.
- [640](bug-640-slow-cell-keeps-a-keys-places.md): a key within its limit is refused beside a slow cell (open).
- [642](bug-642-replaced-directory-denies-a-new-key.md): a gateway took the word of a directory that had been replaced.
- [643](bug-643-erased-key-of-a-future-cell.md): an erased key of a cell yet to come started a stream.
- [644](bug-644-two-clusters-added-as-one.md): `cells add` of two clusters added one.
- [645](bug-645-lost-cell-keeps-a-keys-places.md): a lost cell keeps a key's places (open).
- [646](bug-646-request-on-its-way-to-a-lost-cell.md): a request on its way to a cell that was lost got 503.
- [647](bug-647-fourth-cell-is-not-tried.md): a request got 429 although a fourth cell had room.
- [648](bug-648-private-chat-needs-the-directory.md): a chat page with no peers could not begin a chat without the directory.
- [649](bug-649-served-model-denied-under-a-cells-key.md): a served model got 404 under another cell's key.
- [652](bug-652-doctor-and-status-miss-cells.md): `doctor` and `status` left parts of a service out.
- [653](bug-653-targets-assume-the-packages-ports.md): `cells targets` assumed the package's ports.
- [654](bug-654-embedding-files-in-turn.md): gateways that never ran together gave different vectors under one name.
- [655](bug-655-one-gateway-stops-all.md): a gateway with other files stopped embeddings on all.
- [656](bug-656-doctor-and-embeddings.md): `doctor` did not check embeddings.
- [658](bug-658-two-shortest-spellings.md): a double with two shortest spellings is refused.
- [659](bug-659-lenient-tool-refused.md): a tool that is not strict could be refused.
- [660](bug-660-comma-with-no-key.md): a comma was allowed that no key could follow.
- [662](bug-662-hang-up-overtakes-its-request.md): a cancellation that overtook its own request cancelled nothing.
- [663](bug-663-jinja2-differences.md): some templates rendered otherwise than in Jinja2.
- [664](bug-664-ignored-names-and-fields.md): a message's `name` and five other fields were ignored.
- [665](bug-665-dropped-bytes.md): a byte with no token was dropped from the prompt.
- [666](bug-666-refused-chat-joined.md): a chat that its template refused was joined into one turn.
- [667](bug-667-dictionary-keys-not-enforced.md): some dictionaries' keys were not enforced.
- [669](bug-669-other-servers-spellings.md): five spellings that other servers take got 400.
- [670](bug-670-restore-waits-in-silence.md): `restore` waits in silence for a server that has its old ledger.
- [671](bug-671-backup-with-converted-line-ends.md): a backup with converted line ends is refused.
- [672](bug-672-choice-lists-no-replies.md): `anchors choose` gave up replies that it never listed.
- [673](bug-673-two-anchors-with-one-number.md): `anchors choose` saw only one of two anchors with the same number.
- [674](bug-674-left-out-quorum-resumes.md): a quorum that a recovery left out resumed serving.
- [675](bug-675-left-out-anchor-with-a-later-term.md) (open): an anchor that a recovery left out needs an operator if its entries are of a later term.
- [676](bug-676-only-64-ancestors.md): a disk from before a pilot's last 64 starts needed an operator.
- [677](bug-677-gateway-accepts-a-lost-key.md): a running gateway accepted a key that a rollback had lost.
- [678](bug-678-join-lacks-named-files.md): `join` lacks the files that the settings name.
- [679](bug-679-damaged-files-keep-text.md) (outside the promises): `damaged-*` files kept text past the retention.
- [680](bug-680-outvoted-before-the-first-snapshot.md): a faulty release was outvoted over and over in a new ledger's first minutes.
- [681](bug-681-short-drain-leaves-no-event.md): a short drain left no event.
- [682](bug-682-click-misses-while-scrolling.md): a click on the chat page missed while a reply scrolled it.
- [683](bug-683-question-blamed-for-the-system-prompt.md): the chat page blamed the question for an overlong system prompt.
- [684](bug-684-unclear-error-for-a-limit.md): a limit above 2^32 - 1 got an unclear message.
- [685](bug-685-no-descriptors-at-a-snapshot.md): an anchor with no file descriptors left exited.
- [686](bug-686-no-room-for-the-probe.md): `draftmesh model` showed a panic.
- [687](bug-687-waiting-anchors-listed-as-down.md): `anchors list` showed anchors as down that were refusing an old ledger.
- [688](bug-688-commit-of-another-repository.md): `--version` named another repository's commit.
- [689](bug-689-anchor-restarted-as-a-witness.md): an anchor that was restarted as a witness stayed recorded as a dead anchor.
- [690](bug-690-list-outwaits-its-limit.md): `anchors list` stayed silent for longer than its `--wait`.
- [691](bug-691-key-named-like-a-total.md): a key could be named like a row of totals.
- [692](bug-692-checker-misnames-a-cell.md): the simulation's seed 11000038 failed.
- [693](bug-693-tests-depend-on-the-free-disk.md): three tests needed 10 GiB of free disk.
- [700](bug-700-one-site-commits-alone.md): one of three sites could commit alone.
- [701](bug-701-witness-with-no-fourth-vote.md): a witness on exactly three sites gave no fourth vote.
- [702](bug-702-vote-lost-to-no-one.md): a dead voter lost its vote although no learner could take it.
- [703](bug-703-choice-revives-revocations.md): `anchors choose` brought back revoked keys and erased replies.
- [704](bug-704-restore-prefers-older-certificates.md): `restore` prefers an older folder's certificates.
- [705](bug-705-restore-revives-a-key-it-should-revoke.md): `restore --revoke NAME` leaves that key working.
- [706](bug-706-restore-overwrites-a-witness.md): `restore` overwrites what survives on a witness.
- [707](bug-707-new-cluster-founds-a-second-service.md): a new cluster founded a second service with the same keys.
- [708](bug-708-recovered-directory-changes-keys-early.md): a recovered directory changed keys before it had read every cell.
- [709](bug-709-upgrade-drops-a-gateways-revocation.md): an upgrade dropped a revocation that only a gateway's machine held.
- [710](bug-710-terminal-forgets-a-revocation.md): a terminal forgets at each restart that a certificate was revoked.
- [711](bug-711-stale-anchor-serves-a-revoked-token.md): a stale anchor sends weights to a revoked join token.
- [712](bug-712-container-backup-empties-the-last.md): a failed backup in a container empties the last good one.
- [713](bug-713-stale-server-replaces-a-backup.md): a server that missed a revocation of certificates replaces the backup.
- [714](bug-714-second-servers-backup-drops-files.md): a backup from a second server drops the first one's files.
- [715](bug-715-restore-beside-live-anchors.md) (outside the promises): `restore` founded a second cluster beside serving anchors.
- [716](bug-716-restore-takes-refusal-for-death.md): `restore` takes anchors that refuse its certificate for dead.
- [717](bug-717-repeated-restore-makes-one-server.md): a repeated `restore` reports three servers and has made one.
- [718](bug-718-rotation-drops-a-name.md): `secrets rotate` dropped a name that was added before.
- [719](bug-719-terminals-counts-lost.md): a removal or an orderly stop loses terminals' counts.
- [720](bug-720-stale-revoke-dialog.md): a stale Revoke dialog revoked another operator's new key.
- [721](bug-721-joined-turns-change-a-chats-id.md): a private chat on `/v1/messages` reached peers if the user wrote twice in a row.
- [722](bug-722-one-server-opens-a-private-cluster.md): one server without the setting shows a private cluster's chats to terminals.
- [723](bug-723-forgotten-cells-private-chats.md): a forgotten cell's private chats reached peers.
- [724](bug-724-weights-shared-by-default.md): anyone at a terminal can copy the target's weights by default.
- [725](bug-725-erased-anchor-joins-again.md): a removed anchor that was erased joined again.
- [726](bug-726-connection-close-hides-a-cut.md): a stopping gateway's cut reply ended normally in Node's SDKs.
- [727](bug-727-transport-ends-in-silence.md): the JavaScript transport ended normally when its attempts ran out.
- [728](bug-728-http-1-0-hides-a-cut.md): a cut stream by HTTP/1.0 looked whole behind a relay.
- [729](bug-729-transports-join-two-responses.md): both transports joined the start of one response to the rest of another.
- [730](bug-730-stale-claim-picks-another-model.md): a refused request's claim sent `default` to another model.
- [731](bug-731-retry-starts-in-a-drained-cell.md): a retry started in a drained cell.
- [732](bug-732-one-key-starts-two-streams.md): one `Idempotency-Key` started both a chat and a response.
- [733](bug-733-cut-off-site-denies-a-new-key.md): a site that was cut off denied a new key and a served model.
- [734](bug-734-cut-off-site-ignores-the-page.md): a site that was cut off ignored a confirmed change of the page.
- [735](bug-735-cut-off-site-ignores-the-default.md): a site that was cut off ignored `cells default`.
- [736](bug-736-repeated-deletion-gets-404.md): a deletion that nginx repeated got 404.
- [737](bug-737-old-shards.md): old shards were served in place of new weights.
- [738](bug-738-damaged-cache.md): a damaged download was converted, or served for embeddings.
- [739](bug-739-adapter-ignored.md): a LoRA adapter was ignored.
- [740](bug-740-unnamed-end-tokens.md): replies ended at tokens that the checkpoint does not name.
- [741](bug-741-named-tokens.md): a template got the wrong special tokens.
- [742](bug-742-embedding-settings.md): an embedding model's own settings were ignored.
- [743](bug-743-other-owner.md): another owner's embedding model of the same name was answered.
- [744](bug-744-unlisted-merges.md): the tokenizer made merges that are not listed.
- [745](bug-745-deep-schema-not-enforced.md): a deeply nested schema was accepted and not enforced.
- [746](bug-746-inner-fields-of-messages.md): inner fields of Anthropic's API were dropped.
- [747](bug-747-long-number-in-a-call.md): a long number in an earlier call was rounded.
- [748](bug-748-tool-round-trip-differs.md): the turn after a tool call differed between the APIs.
- [749](bug-749-other-vectors-than-asked-for.md): a request for 16-bit vectors got 32-bit ones.
- [750](bug-750-first-log-probability-twice.md): Node's SDK got the first log probability twice.
- [751](bug-751-cut-call-shows-as-text.md): a cut tool call showed as text.
- [752](bug-752-stop-strings-matched-two-ways.md): stop strings were matched in two ways.
- [753](bug-753-created-keeps-the-clock-of-the-start.md): `created` kept the clock of the anchor's start.
- [754](bug-754-recovery-on-a-witness-alone.md): `anchors recover` on a witness alone said that the cluster was serving.
- [755](bug-755-dashboards-wrong-figures.md): the dashboard showed wrong figures with no warning.
- [756](bug-756-abandoned-embeddings.md): abandoned embeddings were not in the daily totals.
- [757](bug-757-forgotten-terminal-returns.md): a forgotten terminal comes back as blocked.
- [758](bug-758-drained-anchors-called-no-quorum.md): a ledger that had a quorum was said to have none.
- [759](bug-759-handover-to-an-anchor-that-cannot-win.md): a witness handed every election to an anchor that could not win.
- [760](bug-760-distant-witness-keeps-leading.md): a distant witness kept the leadership, and nothing was served.
- [761](bug-761-anchor-that-cannot-dial-out.md): an anchor that could not dial out stopped the other three.
- [762](bug-762-witness-restart-beside-a-hung-anchor.md): a witness's orderly restart beside a hung anchor stopped the service.
- [763](bug-763-refused-removal-drains.md): a refused removal left the anchor drained.
- [764](bug-764-shared-prompts-after-a-failover.md): shared prompts did not fit after a failover.
- [765](bug-765-unread-lists-of-terminals.md): unread lists of terminals took a gateway to 1.9 GiB.
- [766](bug-766-few-open-files.md): idle connections locked out a gateway that may open only 4,096 files.
- [767](bug-767-choices-that-never-fit.md): requests that could never fit got 429 for ever.
- [768](bug-768-hang-up-lost-with-an-evicted-anchor.md): a third of the hang-ups were lost while one follower was cut off.
- [769](bug-769-refused-request-runs-later.md): a request that got 429 ran later.
- [770](bug-770-terminals-miss-added-anchors.md): terminals never hear of added anchors.
- [771](bug-771-one-token-keeps-out-others.md): one join token keeps every branch from joining.
- [772](bug-772-stale-anchor-ends-a-terminal.md): a stale anchor calls a valid token revoked, and the terminal exits.
- [773](bug-773-restarted-anchor-keeps-terminals.md): a restarted anchor with no quorum keeps terminals.
- [774](bug-774-fast-terminals-dropped.md): fast honest terminals are dropped as unresponsive.
- [775](bug-775-read-only-cache-blocks-a-terminal.md): a cache that cannot be written blocks a terminal.
- [776](bug-776-clock-change-resumes-a-terminal.md): a terminal starts work beside a patron when its clock is set.
- [777](bug-777-operator-key-flag-loses.md): `--operator-key` loses to the settings file.
- [778](bug-778-unused-invitation-blocks-revocation.md): an unused invitation makes `rotate --revoke-old` refuse.
- [779](bug-779-backup-fails-on-utf-16.md): `backup` fails on settings in UTF-16.
- [780](bug-780-cached-embedding-model.md): a cached embedding model was refused offline.
- [781](bug-781-idempotency-key-lifts-a-quota.md): an `Idempotency-Key` lifted the quota for tokenizing.
- [782](bug-782-mass-revocation-pauses-replies.md): a mass revocation paused replies.
- [783](bug-783-lone-anchor-of-a-site.md): the loss of an anchor that was alone on its site paused replies for longer.
- [784](bug-784-tests-changed-with-no-second-reader.md): seven changes to tests had no second reader.
- [785](bug-785-tests-that-were-looser-and-accepted.md) (outside the promises): six changes to tests were "looser, and accepted".
- [900](bug-900-chat-that-the-assistant-opens.md): a private chat that the assistant opened reached peers at its first question.
- [901](bug-901-proxy-hides-a-cut-from-node.md): behind some proxies, Node takes a cut reply for a whole one.
- [902](bug-902-tool-runner-gets-400.md): Anthropic's tool runner got 400.
- [903](bug-903-open-question-after-private.md): the chat page sent a question as open after Private was pressed.
- [904](bug-904-slow-upload-taken-for-silence.md): the JavaScript transport could not send a streamed request whose upload took over 10 s.
- [905](bug-905-python-transport-by-http-2.md): with `http2=True` the Python transport did not resume.
- [906](bug-906-cancellation-lost-in-an-outage.md): the transports lost a cancellation in a short outage.
- [907](bug-907-ctrl-c-leaves-replies-running.md): Ctrl-C left the asynchronous transport's replies running.
- [908](bug-908-deletion-that-never-happened.md): a transport confirmed a deletion that never happened.
- [909](bug-909-message-resumed-from-its-last-id.md): the transports failed to resume a message from its last id.
- [910](bug-910-inner-fields-of-responses.md): inner fields of the Responses API were dropped.
- [911](bug-911-model-that-hangs-again.md): a model that hung again kept its streams.
- [912](bug-912-hung-grammar-worker.md): hung grammar workers paused replies.
- [913](bug-913-hung-template-worker.md): a hung template worker had requests refused.
- [914](bug-914-trusted-disks-that-stall.md): trusted disks that stalled paused replies for too long.
- [915](bug-915-more-choices-than-at-once.md): more choices than a key's `--at-once` got 429 for ever.
- [916](bug-916-leader-on-a-congested-link.md) (open): a leader behind a congested link kept leading (partly open).
- [917](bug-917-distant-leader-cannot-be-removed.md): a distant leader could not be removed.
- [918](bug-918-slow-witness-and-one-crash.md) (open): a slow witness and one crash had most requests refused.
- [919](bug-919-metadata-in-another-order.md): a repeat of a response got 422 if its `metadata` was in another order.
- [920](bug-920-recovered-directory-drops-a-live-cell.md): a recovered directory dropped a live cell.
- [921](bug-921-forgotten-cell-returns-with-erased-replies.md): an erased reply returned with its forgotten cell.
- [922](bug-922-new-directory-shows-one-default-cell.md): a new directory sent `default` to another model.
- [923](bug-923-two-models-under-one-name.md): two models answered under one name.
- [924](bug-924-restore-drops-a-survivors-privacy.md): a restore drops a surviving server's privacy.
- [925](bug-925-cell-invited-from-the-directory-is-open.md): a cell invited from the directory lacked the service's privacy.
- [926](bug-926-backup-to-a-link.md): a backup to a symbolic link left the safe copy old.
- [927](bug-927-stale-restore-overwrites-a-live-server.md): an interrupted restore later overwrites a live server.
- [928](bug-928-restore-with-a-chat-template-hangs.md): a restore with a chat template hangs.
- [929](bug-929-cells-invite-ignores-its-model.md): `cells invite` ignored `--model` for a removed cell's machines.
- [930](bug-930-failed-change-says-nothing-was-changed.md): a failed change of model said that nothing was changed.
- [931](bug-931-status-asks-only-the-inviter.md): `status` on a machine of the directory asked only its inviter.
- [932](bug-932-terminals-tokens-double.md): terminals' tokens doubled when a cell was added again.
- [933](bug-933-only-connected-voter-is-behind.md): no leader is elected if only one voter reaches a quorum, and its log is behind.
- [934](bug-934-backup-revives-a-deleted-environment.md): a backup kept a deleted `environment` file, which opened private chats after a restore.
- [935](bug-935-backup-omits-the-privacy-in-force.md): a backup omitted the privacy that another server imposed.
- [936](bug-936-restarted-cell-has-other-weights.md): a restarted cell served other weights under another cell's name.
- [937](bug-937-two-cells-added-together-share-a-name.md): two cells that were added together gave one name to two models.
- [938](bug-938-chosen-old-directory-disagrees-with-its-cells.md): a rolled-back directory that was chosen disagreed with its cells.
- [939](bug-939-accepted-rollback-and-erasures.md): accepting a rollback did not say that erased replies had come back.
- [940](bug-940-choice-is-forgotten.md): a ledger that was given up displaced the chosen one.
- [941](bug-941-emptied-rival.md) (open): emptying the rival's disk did not end a split.
- [942](bug-942-greeting-gets-400.md): a chat that opened with the assistant's greeting got 400.
- [943](bug-943-cache-without-blobs-calls-the-hub.md): a cache without blobs called the hub at every start.
- [944](bug-944-unread-file-stops-embeddings.md): a file that nothing reads stopped embeddings.
- [945](bug-945-greeted-chat-opens-after-an-outage.md): a private chat that began with a greeting became open after an outage of the directory.
- [946](bug-946-rollback-to-before-the-upgrade.md): a rollback to before the upgrade went unnoticed.
- [947](bug-947-dead-voter-while-a-site-is-down.md): a dead voter blocks every restart while a site is down.
- [948](bug-948-later-disks-are-overwritten.md): later disks that were put back one at a time were overwritten.
- [949](bug-949-removed-founder-joins-again.md): a removed and erased founder joined again.
- [950](bug-950-doctor-misses-a-full-secrets-disk.md): `doctor` passed although the secrets folder's disk was full.
- [951](bug-951-advice-to-move-a-restore-fails.md): the advice to move a restore led to another refusal.
- [952](bug-952-model-change-cannot-finish.md): `model --cell` changed one cell of an order that could never finish.
- [953](bug-953-backup-in-a-removed-cell.md): a backup in a removed cell left out later cells.
- [954](bug-954-restore-refuses-beside-a-starting-anchor.md): `restore` took an earlier attempt's anchor for the old cluster.
- [955](bug-955-first-question-opens-after-a-double-loss.md): a private chat's first question ran as open after its cell and the directory were lost.
- [960](bug-960-gateway-between-two-replaced-ledgers.md): a gateway crashed between two ledgers that had replaced each other.
- [961](bug-961-certificate-precedes-its-authority.md): a client on a server could not connect just as a name was added.
- [962](bug-962-upgrade-raises-a-false-alarm.md): every upgrade made gateways take healthy anchors for old copies.
- [963](bug-963-upgrade-drains-the-only-serving-cell.md): an upgrade could drain the only cell that served.
- [964](bug-964-recovery-overwrites-later-disks.md): a recovery after a rollback overwrote the later disks.
- [965](bug-965-restarted-gateway-forgets-a-revocation.md): a gateway that restarts after a rollback forgets a revocation.
- [966](bug-966-pilot-rollback-to-before-the-upgrade.md): a restarted gateway misses a pilot's rollback to before the upgrade.
- [967](bug-967-running-learner-is-overwritten.md): a learner that keeps running through a rollback is overwritten.
- [968](bug-968-recovered-cell-opens-the-service.md): one cell's recovery opens a private service to peers.
- [969](bug-969-forget-skips-a-silent-keepers-copies.md): `cells forget` never reads the spare copies of a cell that is down.
- [970](bug-970-withheld-cell-stays-drained.md): a cell that was drained for its model's name stays drained under a new directory.
- [971](bug-971-privacy-header-ignores-the-services-level.md): `x-draftmesh-privacy` says `open` although every anchor is private.
- [972](bug-972-very-old-disk-stops-the-cluster.md): a very old disk stopped the whole cluster.
- [973](bug-973-given-up-disk-takes-part.md): a later disk that had been given up could be elected, or stop the chosen ones.
- [974](bug-974-retaken-stream-counts-minus-one-token.md): a stream that was taken anew while it rested was counted minus one token.
- [975](bug-975-restore-shares-withheld-weights.md): a restore shared weights that the surviving servers withheld.
- [976](bug-976-restore-ignores-a-witnesses-privacy.md): a restore ignored the privacy that survived on a witness.
- [977](bug-977-restore-overwrites-the-operator-key.md): a restore overwrote the only operator key that worked.
- [978](bug-978-cells-init-fails-beside-a-witness.md): a cluster with a witness could not become a cell.
- [979](bug-979-dashboard-discards-typed-settings.md): the dashboard discarded typed settings after a conflict.
- [980](bug-980-new-peers-read-a-chat-after-private.md): new peers were sent a chat after Private was pressed.
- [981](bug-981-python-transport-cannot-send-a-slow-upload.md): the Python transports could not send a body whose upload took over 10 s.
- [982](bug-982-dead-http-2-connection-is-kept.md): the JavaScript transport sent every attempt down a dead HTTP/2 connection.
- [983](bug-983-cut-thought-is-no-turn.md): a response that was cut while it reasoned was no turn of its conversation.
- [984](bug-984-stopping-gateway-cuts-embeddings.md): a stopping gateway cut a batch of embeddings that was advancing.
- [985](bug-985-client-stays-with-a-cut-off-gateway.md): a client never left a gateway that was cut off from every anchor.
- [986](bug-986-page-resumes-without-its-tag.md): the chat page could join two replies.
- [987](bug-987-page-forgets-a-refused-key.md): End chat left a stream whose key had been answered with an offer.
- [988](bug-988-dashboard-gives-up-a-slow-save.md): the dashboard gave up a save whose upload took over 15 s.
- [989](bug-989-erased-repeat-blames-its-parent.md): a repeat of an erased response got 400 if its parent was gone too.
- [990](bug-990-recovery-on-a-witness-revives-a-key.md): a recovery on a witness brought back a revoked key.
- [991](bug-991-choose-opens-a-private-chat.md): `anchors choose` and `recover` opened private chats to peers.
- [992](bug-992-slow-snapshot-never-catches-up.md): an anchor behind a slow link was sent one snapshot after another.
- [993](bug-993-rollback-overwrites-a-learner.md): a rollback of the voters overwrote a learner's later copy.
- [994](bug-994-gateway-misses-the-choice.md): a gateway that missed a choice stayed down.
- [995](bug-995-restore-misses-another-cells-witness.md): `restore` founded a cluster beside another cell's witness.
- [996](bug-996-recovery-of-a-cell-misses-its-witness.md): `anchors recover --cell` missed that cell's witness.
- [997](bug-997-restore-forgets-embedding-models.md): one embedding model's name gave other vectors after a restore.
- [998](bug-998-terminals-miss-a-new-cell.md): joined terminals did not hear of a new cell.
- [999](bug-999-unstored-response-can-be-deleted-by-id.md): deleting a response that was not stored could give 200.
- [1000](bug-1000-one-folder-ahead-of-a-serving-ledger.md): no command brought back the keys that one anchor's folder had.
- [1001](bug-1001-drain-of-a-directory-node.md): `anchors drain N --directory` said that the node was not in the cluster.
- [1002](bug-1002-removed-under-the-release-rejoins.md): a server that release 0.2 had removed joined again after the upgrade.
- [1003](bug-1003-forget-beside-an-old-directory.md): `cells forget` beside a directory of release 0.2 lost totals in silence.
- [1004](bug-1004-added-reasoning-is-taken-for-a-repeat.md): a request with added reasoning was taken for a repeat.
- [1005](bug-1005-honest-peers-are-dropped-on-two-cores.md): anchors on two busy cores dropped most honest peers.
- [1006](bug-1006-own-drafts-get-honest-peers-quarantined.md): a quiet anchor quarantined the honest peers that its own drafts overtook.
- [1007](bug-1007-restore-opens-private-chats.md): `restore` opened private chats to peers.
- [1008](bug-1008-greeted-chat-opens-after-an-unanswered-question.md): a private chat that began with a greeting became open if its first question got no answer.
- [1009](bug-1009-hung-leader-beside-a-cut-link.md): a leader whose disk hung kept leading if one of its links was cut.
- [1010](bug-1010-one-name-gives-two-models-during-a-change.md): one name gave two models during `draftmesh model`.
- [1015](bug-1015-restart-beside-a-later-disk.md): a restart beside a later disk stopped the service.
- [1020](bug-1020-declined-revocation-outlasts-a-rollback.md): a declined revocation stayed in force at a gateway after a rollback.
- [1021](bug-1021-choice-misses-a-restarting-anchor.md): `anchors choose` passed over an anchor that was restarting.
- [1022](bug-1022-short-wait-abandons-an-order.md): a short `--wait` reported no answer to an order that was carried out.
- [1030](bug-1030-cells-obey-a-directory-that-was-given-up.md): cells go on obeying a directory that was given up.
- [1035](bug-1035-restart-accepts-a-pilots-empty-disk.md): restarting a pilot's gateway accepted the loss of its disk.
- [1036](bug-1036-service-keeps-lost-keys-and-page.md): after a whole service was rolled back, a running gateway kept the lost keys and page.
- [1037](bug-1037-directory-chosen-first-opens-private-chats.md): a rolled-back service opened private chats if its directory was chosen first.
- [1038](bug-1038-health-passes-beside-slow-disks.md): `/health?for=new` passed while slow disks had requests refused.
- [1039](bug-1039-duplicate-tab-restarts-an-erased-reply.md): a duplicated tab started an erased reply again, as an open stream.
- [1040](bug-1040-orderly-stop-drops-the-next-request.md) (open): an orderly stop failed the next request of each streaming client.
- [1041](bug-1041-python-transport-takes-the-wrong-httpx.md): the Python transport failed with openai 2 beside anthropic.
- [1042](bug-1042-stopping-gateway-hides-that-it-is-cut-off.md): a transport stayed with a stopping gateway that was cut off.
- [1043](bug-1043-cancellation-lost-in-a-long-outage.md): the transports lost a cancellation in a long outage.
- [1044](bug-1044-auto-resume-middleware-gets-400.md): Anthropic's auto-resume middleware got 400.
- [1048](bug-1048-restart-beside-a-hung-disk.md): a restart beside a hung disk stops the service.
- [1049](bug-1049-corrupt-keys-file-stops-a-server.md) (open): a corrupt keys.json stops an anchor at every start.
- [1050](bug-1050-gateway-reports-a-loss-that-it-cannot-know.md) (open): a gateway that has missed 1,024 timelines reports lost writes.
- [1051](bug-1051-recovered-cell-never-rejoins.md): a cell that was recovered from an old image never rejoined.
- [1052](bug-1052-restored-usage-replaces-later-totals.md): restored totals replaced those counted since a rollback.
- [1053](bug-1053-recovery-from-a-0-2-image-is-not-accepted.md): gateways refused a ledger that was recovered from an image of release 0.2.
- [1054](bug-1054-waiting-directory-is-listed-as-serving.md): a directory's waiting nodes were listed as serving.
- [1055](bug-1055-leaders-give-way-during-a-copy.md): leaders kept giving way while a voter copied the ledger.
- [1056](bug-1056-node-gets-the-role-twice.md): Node's SDK got a reply's role twice.
- [1057](bug-1057-page-leaves-a-stopping-gateway.md): the chat page left a stopping gateway that no other could replace.
- [1058](bug-1058-refused-forget-idles-peers.md) (open): a `cells forget` that was refused made every chat private.
- [1059](bug-1059-blank-page-during-an-upgrade.md): the chat page could stay blank while gateways of two releases shared an address.
- [1060](bug-1060-demotion-is-late-on-slow-disks.md) (open): on slow disks, a dead leader keeps its vote for over 2 s (partly open).
- [1061](bug-1061-cancellation-waits-behind-others.md): a cancellation waited behind those for a lost cell.
- [1062](bug-1062-refusals-as-a-name-changes-its-model.md): requests got 503 for a moment as a name passed to a new model.
- [1063](bug-1063-surviving-gateway-refuses-a-restored-key.md) (outside the promises): a gateway that survives a restore refused a key that `restore` listed as working.
- [1064](bug-1064-dashboard-beside-the-previous-release.md): the dashboard failed on two answers from a gateway of 0.2.0.
- [1065](bug-1065-chat-page-passes-for-a-balancer.md): a stopping gateway took the chat page for a load balancer.
- [1066](bug-1066-kept-connection-stays-with-a-cut-off-gateway.md): behind a TCP balancer, a client never left a gateway that was cut off.
- [1067](bug-1067-notice-says-private-during-an-open-reply.md): the chat page said "Private now" while peers drafted its reply.
- [1068](bug-1068-closed-duplicates-reply-outlasts-end-chat.md): End chat left the reply of a closed duplicate on the servers.
- [1069](bug-1069-one-tabs-refusal-stops-anothers-reply.md): a refusal in one tab stopped the reply in its duplicate.
- [1070](bug-1070-gateway-loses-its-records-after-restore-or-join.md): after `restore` or `join`, a packaged gateway could not keep its records.
- [1071](bug-1071-corrupt-keys-serve-a-rolled-back-ledger.md): an anchor with a corrupt keys.json served a rolled-back ledger.
- [1076](bug-1076-operator-is-not-told-that-new-keys-are-refused.md): `status` and `cells list` said nothing while new idempotency keys got 503.
- [1077](bug-1077-refused-forget-keeps-its-acceptance.md): a `cells forget --accept-repeats` that was refused kept the acceptance.
- [1078](bug-1078-gateway-keeps-a-lost-directorys-key-and-page.md): gateways kept a key and a page that were lost with the directory.
- [1079](bug-1079-rolled-back-directory-and-lost-cell-wait-for-each-other.md): a rolled-back directory and a lost cell waited for each other.
- [1080](bug-1080-privacy-loosened-in-mid-upgrade-stays-private.md): `privacy` that is loosened in the midst of an upgrade stays private (open).
- [1082](bug-1082-first-cell-is-removed-with-its-replies.md): `cells remove` dropped the first cell with its replies, if that was still joining.
- [1083](bug-1083-two-old-disks-among-locked-voters.md): two old disks lost a commit in a cluster with no witness.
- [1084](bug-1084-slow-leader-demotes-beside-a-hung-disk.md): a leader with slow syncs took a vote beside a hung disk.
- [1088](bug-1088-three-anchors-share-one-machine.md) (open): three anchors on one machine can give peers almost half of it.
- [1094](bug-1094-the-test-of-version-runs-another-trees-program.md): the test of `--version` can run another tree's program.
- [1095](bug-1095-javascript-transport-leaves-a-reply-running.md): the JavaScript transport left a reply running when it gave up.
- [1096](bug-1096-private-misses-a-closed-duplicates-stream.md): Private left the open stream of a closed duplicate running.
- [1097](bug-1097-closed-duplicates-reply-outlasts-other-endings.md): a closed duplicate's reply outlasted the idle time, and End chat in a third tab.
- [1098](bug-1098-short-outage-fails-sdks-behind-a-tcp-balancer.md): behind a TCP balancer, a short loss of the quorum failed stock SDKs.
- [1100](bug-1100-erasure-by-a-cell-on-its-own-is-lost.md): an erasure that a cell confirmed on its own is lost.
- [1101](bug-1101-page-saved-by-a-cell-on-its-own-is-lost.md): a page that a cell saved on its own is lost.
- [1102](bug-1102-choose-in-mid-upgrade-misses-a-revocation.md): in mid-upgrade, `choose` misses a revocation that a running gateway holds.
- [1103](bug-1103-declined-key-stays-declined.md): a declined key stays declined, so a later revocation of it is dropped.
- [1105](bug-1105-cell-that-served-on-its-own-is-not-read-again.md): a cell that had served on its own was not read again.
- [1106](bug-1106-apt-does-not-upgrade-the-package.md): apt did not upgrade the package.
- [1107](bug-1107-a-reinstalled-package-does-not-start-at-boot.md): a package that was removed and installed again did not start at boot.
- [1108](bug-1108-the-test-of-costly-schemas-needs-spare-cores.md) (open): the test of costly schemas needed spare cores.
- [1109](bug-1109-power-cut-after-a-slow-witness.md) (open): after a slow witness, three of four machines do not return from a power cut.

## Found at 8dd34066, or since
- [1200 to 1202](bug-1200-template-is-not-given-the-whole-message.md): a template was not given the whole message.
- [1203](bug-1203-stops-and-biases-missed-special-tokens.md): stop strings and biases missed special tokens.
- [1204](bug-1204-cached-tokens-were-always-zero.md): cached tokens were always zero.
- [1205](bug-1205-partial-download-is-converted-offline.md): offline, a download that lacked an optional file was converted as if the model had none.
- [1206](bug-1206-reranker-is-served-for-embeddings.md): a reranker was served as an embedding model.
- [1207](bug-1207-end-chat-misses-a-closed-tab.md): End chat said "erased" while a closed tab's reply ran on.
- [1208](bug-1208-private-counts-two-chats.md): a question counted as two chats if Private was pressed during its reply.
- [1209](bug-1209-chats-read-counts-sendings.md): "Chats read" counted each sending of a chat.
- [1210](bug-1210-system-prompt-that-does-not-fit.md): a system prompt that did not fit the context was saved in silence.
- [1211](bug-1211-own-save-passes-for-anothers.md): an operator's own save of the page passed for someone else's.
- [1212](bug-1212-commands-print-untrue-things.md): five commands told the operator something untrue.
- [1213](bug-1213-one-key-stalls-a-gateway.md): among thousands of keys, one change of keys stalled a gateway.
- [1214](bug-1214-agents-loop-under-the-fallback-format.md): agents looped under the fallback format for tools.
- [1215](bug-1215-attachments-got-a-parsers-message.md): images and files got a parser's message.
- [1216](bug-1216-up-loses-a-port.md): `up` exited if a port that it had chosen was taken.
- [1217 and 1218](bug-1217-private-after-a-change-of-prompt.md): Private after a change of system prompt, and small faults of the pages.
- [1219 to 1223](bug-1219-hub-client-differs-from-the-library.md): the hub client differed from `huggingface_hub`.
- [1224 to 1226](bug-1224-peer-works-while-it-is-needed.md): when a terminal counts as free.
- [1310](bug-1310-users-can-spell-markers.md): a user's text could forge a tool's result.
- [1311](bug-1311-chain-loses-its-reasoning.md): a chain of responses lost its earlier reasoning.
- [1312](bug-1312-template-joins-a-plain-marker.md): a template could join a user's text into a plain marker.
- [1330](bug-1330-wiped-terminal-forgets-a-revocation.md): a nightly wipe made a terminal forget that certificates were revoked.
- [1331](bug-1331-old-decline-ends-a-later-revocation.md): a gateway that missed a decline applied it to the key's next revocation.
- [1340](bug-1340-private-chat-opens-a-day-after-a-loss.md): a private chat whose record was lost opened to peers after a day.
- [1343](bug-1343-missed-turns-are-lost-with-their-gateway.md): the turns that the directory missed were lost when their gateway restarted.
- [1341](bug-1341-order-to-forget-is-no-write.md): a rollback that undid only `cells forget` went unnoticed.
- [1342](bug-1342-late-image-serves-on-its-own.md): an old image that rejoined a recovered cell served on its own.
- [1350](bug-1350-restore-revives-revoked-keys.md): `restore` revived revoked keys by default.
- [1351](bug-1351-rollback-revives-erased-replies.md): accepting a rollback revived erased replies.
- [1352](bug-1352-recovery-of-two-old-images.md): a recovery of two old images revived erased replies without asking.
- [1353](bug-1353-recovery-serves-before-it-erases.md): a recovered ledger served its replies before it erased them.
- [1360](bug-1360-a-misnamed-request-for-privacy-ran-as-open.md): a misnamed request for privacy ran as open.
- [1370](bug-1370-removed-anchor-keeps-its-text.md): a removed anchor kept its patrons' text, and the first fix could erase the last copy of a write (1371).
- [1372](bug-679-damaged-files-keep-text.md#an-anchor-that-hears-the-others-but-cannot-follow-bug-1372): an anchor whose port is blocked kept erased text in its log.
- [1380](bug-1380-gateways-differ-during-an-upgrade.md): a response read differently through two gateways during an upgrade.
- [1381](bug-1381-quick-repeat-misses-its-cache.md): a prompt that was repeated at once went to another anchor.
- [1400 and 1401](bug-1401-a-format-of-weights-was-assumed.md): a cluster's format of weights changed although no one had asked for that.
- [1403 and 1404](bug-1403-requests-keep-a-replaced-directorys-answer.md): requests that a replaced directory had answered got 503.
- [1460](bug-1460-top-logprobs-have-other-digits.md): a completion printed one log probability in two ways.
- [1480](bug-1480-a-reader-took-turns-with-many-sessions.md): a peer that took turns with many sessions read up to 50 times its share of the chats.
- [1481](bug-1481-a-new-link-counted-as-an-old-release.md): a gateway that had just regained a link refused documents as if a cell ran release 0.3.
- [1482](bug-1482-a-repeat-could-change-truncation.md): a request to the Responses API counted as a repeat although its `truncation` differed.
- [1483](bug-1483-terms-were-saved-beside-a-cell-of-0.3.md): terms of use were saved although a cell still ran release 0.3.
- [1500](bug-1500-a-hold-outlasted-a-recovery.md): a recovered anchor served while it reported that it awaited a choice.
- [1550](bug-1550-a-lost-site-takes-longer-with-a-slow-model.md): with a model that prefills slowly, a lost site pauses replies for over 8 s.
- [1551](bug-1551-rows-are-short-beyond-1000-keys.md): beyond 1,000 keys in a day, a key's row in `usage` was short, and did not say so.
- [1530 and 1531](bug-1530-doctor-and-dashboard-mislead.md): `doctor`'s requests counted as failures, and small faults of the dashboard.
- [1580](bug-1580-terminals-stay-with-another-anchor.md): terminals that once missed their branch's anchor keep serving through another.
- [1581](bug-1581-some-drift-is-put-down-to-drafts.md): some of a machine's drift was put down to drafts.
- [1582](bug-1582-a-damaged-pdf-lost-words.md): a PDF file that was cut short was accepted, with words missing.
- [1583](bug-1583-an-old-gateway-erased-the-terms.md): saving the page at a gateway of 0.3 erased the terms of use.
- [1584](bug-1584-a-request-is-cancelled-as-its-cluster-becomes-a-cell.md): a request can be cancelled if an anchor fails just as its cluster becomes a cell.

## Found at 57127203, or since
- [1408](bug-1408-noise-costs-the-peers-gain.md): noise in the times of passes costs an anchor its peers' gain.
- [1420](bug-1420-the-cap-on-chats-comes-on-late.md): the cap on chats comes on late.
- [1440](bug-1440-every-question-is-taken-for-one-about-the-library.md): every question is taken for one about the library (open).
- [1442](bug-1442-a-restarted-gateway-searches-by-words-alone.md): a restarted gateway searches by words alone (open).
- [1511](bug-1511-up-cannot-start-two-lone-cells.md): `up` cannot start two cells of one anchor each (open).
- [1552](bug-1552-busy-anchors-admit-and-drop-terminals.md): busy anchors admit and drop terminals without end.
- [1570](bug-1570-drafts-delay-first-tokens.md): drafts delay first tokens by more than the benchmark allows.
- [1571](bug-1571-queue-at-the-anchor-with-the-peers.md): prompts queued at the one anchor that had peers.
- [1600](bug-1600-trimmed-chat-reached-peers.md): a private chat reached peers once its application trimmed it.
- [1601](bug-1601-paused-chat-reached-peers.md): a private chat reached peers after a pause of a day.
- [1602](bug-1602-an-old-gateway-takes-prompts-back.md): one gateway of 0.3 took every gateway back to the old prompts.
- [1603](bug-1603-more-bugs-remain-beside-0-3.md): more bugs than were listed remained while 0.3 ran.
- [1604](bug-1604-users-of-one-key-shared-a-cache.md): one user of an application could test guesses at another's prompt.
- [1605 and 1611](bug-1605-removed-anchor-without-proof-keeps-text.md): a removed anchor kept all its text, or erased a last copy.
- [1606](bug-1606-crashed-anchor-leaves-kv-blocks.md): a crashed anchor left KV blocks in shared memory for good.
- [1607](bug-1607-copied-text-outlasts-an-idle-chat.md): copied text stayed on the clipboard after an idle chat.
- [1608](bug-1608-a-tools-definition-forges-a-result.md): a tool's definition could spell a result.
- [1610](bug-1610-stored-response-was-dropped-for-room.md): a stored response was erased to make room.
- [1612](bug-1612-unknown-flag-ran-as-open.md): a request for privacy under an unknown name ran as open.
- [1614](bug-1614-an-address-can-be-guessed-from-the-ledger.md): a patron's address could be guessed from the ledger.
- [1615](bug-1615-totals-that-were-shown-can-be-lost.md): totals that were shown can be lost (open).
- [1616](bug-1616-clients-trust-a-revoked-certificate.md): clients trusted a stolen gateway's certificate for ever.
- [1617](bug-1617-rolled-back-anchors-serve-beside-a-later-disk.md): rolled-back anchors went on serving beside a disk that proved the loss.
- [1620](bug-1620-passages-for-a-patrons-own-file.md): a question about a patron's own file was given the library's passages.
- [1621](bug-1621-passages-depend-on-the-load.md): a question's passages depend on the load (open).
- [1622](bug-1622-lax-tools-arguments-break-their-schema.md): the arguments of a tool that is not strict can break its schema.
- [1623](bug-1623-a-stop-string-cuts-json.md): a stop string cut a reply's JSON.
- [1623](bug-1623-strict-reply-breaks-its-format.md): a strict reply broke its `format`.
- [1624](bug-1624-a-stop-string-shows-a-control-token.md): a stop string showed a control token.
- [1625](bug-1625-an-old-cluster-keeps-a-false-end-token.md): a cluster that began with 0.3 keeps a false end token, and `doctor` is silent (open).
- [1626](bug-1626-granite-is-converted-less-exactly.md): Granite is converted less exactly than other models (open).
- [1628](bug-1628-offline-a-missing-template-is-taken-as-absent.md): offline, a missing second template is taken not to exist (open).
- [1629](bug-1629-predict-mistimes-some-models.md): `predict` times the wrong work for some models (open).
- [1630](bug-1630-the-default-assumes-a-fast-link.md): the default assumes a link of 25 Gbit/s.
- [1633](bug-1633-a-lost-cell-keeps-places-that-it-does-not-use.md): a lost cell keeps places that it does not use (open).
- [1634](bug-1634-a-sandbox-without-an-idle-core-is-taken-for-hung.md): a sandbox that gets no idle core is taken for hung (open).
- [1635](bug-1635-a-long-query-takes-the-reranker.md): a long query takes the reranker from other keys (open).
- [1636](bug-1636-a-recovery-gives-up-at-a-silent-link.md): a recovery gives up at a silent link (open).
- [1638](bug-1638-waiting-records-kept-private-chats-out.md): records that could not expire kept new private chats out.
- [1639](bug-1639-a-stream-that-crashes-anchors-slowly-is-never-ended.md): a stream that crashes anchors after a minute is never ended (open).
- [1640](bug-1640-an-edited-setting-keeps-an-anchor-out.md): an anchor that restarts just after a setting is edited exits (open).
- [1650](bug-1650-two-accounts-delay-every-long-prompt.md): two accounts delay every long prompt (open).
- [1651](bug-1651-fewer-than-600-streams-are-admitted.md): fewer than the promised 600 streams are admitted.
- [1652](bug-1652-a-lost-cell-paused-other-cells.md): replies in other cells paused while one cell had no power.
- [1653](bug-1653-a-recurrent-model-pauses-for-long.md): a recurrent model's replies paused for up to 3.8 s after a kill.
- [1656](bug-1656-a-recovered-cell-exceeds-at-once.md): a recovered cell exceeds a key's `--at-once` (open).
- [1660](bug-1660-windows-logon-input-is-missed.md): on Windows the peer misses input at the logon screen (open).
- [1700](bug-1700-refused-question-reached-peers.md): a private question that was refused reached peers with the next turn.
- [1701](bug-1701-joined-messages-passed-for-a-first-turn.md): after a recovery, two joined messages passed for a first turn.
- [1702](bug-1702-choices-multiplied-the-readers.md): several choices multiplied the peers that read a prompt.
- [1703 and 1704](bug-1703-choice-loses-late-erasures.md): `anchors choose` served clients in the middle of a choice.
- [1704](bug-1704-choice-serves-before-it-erases.md): `anchors choose` served an erased reply before it repeated the erasure.
- [1705](bug-1705-revocations-stop-reaching-cells-with-many-keys.md): with many keys, no revocation reached a cell.
- [1706](bug-1706-a-slow-link-keeps-revocations-from-a-cell.md): with documents, a slow link kept every revocation from a cell.
- [1707 and 1709](bug-1707-revisions-of-two-histories.md): pages of two histories were compared by their revisions.
- [1708](bug-1708-backup-drops-lost-terminals.md): `backup` dropped the list of terminals after a lost disk.
- [1709](bug-1709-new-directory-reuses-a-revision.md): a new directory used a revision again.
- [1710](bug-1710-an-operator-erases-anothers-change.md): one operator erased another's change without seeing it.
- [1711](bug-1711-failed-recovery-answers-for-the-next.md): a recovery that was told to keep replies erased them.
- [1712](bug-1712-repeated-restore-revokes-kept-keys.md): a repeated restore revoked the keys that it was told to keep.
- [1713](bug-1713-anchor-that-cannot-dial-out-keeps-text.md): an anchor that could not dial out stored every new chat, and erased none.
- [1714](bug-1714-text-stays-until-an-anchor-may-vote.md): erased text stayed on an anchor that heard the others, but had not rejoined.
- [1715](bug-1715-erased-chat-stays-in-shared-memory.md): part of an erased chat's KV cache stayed in shared memory.
- [1716](bug-1716-one-request-ends-the-anchors-of-gpt-oss.md): one request could end every anchor that served gpt-oss.
- [1717](bug-1717-a-deadly-request-reached-a-third-anchor.md): a deadly request reached a third anchor.
- [1718](bug-1718-a-patron-removes-the-system-prompt.md): a patron could remove or override the system prompt.
- [1719](bug-1719-tags-that-the-guard-never-found.md): users could spell tags that the guard never found.
- [1720](bug-1720-a-files-time-ends-every-terminal.md): one file's time in a shared folder ended every terminal.
- [1721](bug-1721-a-link-in-the-shared-folder-is-followed.md): a link in the shared folder made terminals overwrite their own files.
- [1722](bug-1722-a-repeated-prompt-ends-a-terminal.md): a repeated prompt ended a terminal with a recurrent drafter.
- [1723](bug-1723-a-document-of-headings-stops-the-gateway.md): a document of headings took a gateway to 2 GB.
- [1724](bug-1724-a-service-takes-terms-that-an-old-gateway-leaves-out.md): a service took terms that a gateway of 0.3 left out.
- [1730](bug-1730-markdown-sections-vanish.md): every other section of a Markdown file vanished.
- [1731](bug-1731-a-web-page-loses-text.md): a web page lost captions, footers and lists.
- [1732](bug-1732-hidden-and-struck-text-is-told-as-fact.md): hidden notices and old prices were told as fact.
- [1733](bug-1733-a-pdf-loses-numbers.md): a PDF lost numbers that looked like page numbers.
- [1734](bug-1734-a-table-is-read-column-by-column.md): a PDF's table was read column by column.
- [1735](bug-1735-letters-are-lost-or-swapped.md): letters of Hindi and Thai were lost, and Chinese ones swapped.
- [1736](bug-1736-form-values-and-footnotes-are-misread.md): a form lost its values, and "$5" with a footnote became "$51".
- [1737](bug-1737-scanned-pages-are-dropped-in-silence.md): scanned pages and typed-on text were dropped in silence.
- [1738](bug-1738-a-file-is-refused-for-its-commas.md): an ordinary file was refused for its commas, or for coming fourth.
- [1740](bug-1740-truncation-drops-a-thinking-chats-history.md): truncation dropped a thinking model's whole history.
- [1741](bug-1741-a-second-system-message-unmakes-the-first.md): a second system message made the first the user's.
- [1742](bug-1742-gemma-4-never-sees-a-result.md): Gemma 4 never saw a result that came late.
- [1743](bug-1743-arguments-defaults-and-efforts-break-the-chat.md): an earlier call's arguments, a default or an effort broke the chat.
- [1744](bug-1744-a-continued-reply-gives-reasoning-as-its-answer.md): a continued reply gave its reasoning as the answer.
- [1745](bug-1745-a-continued-response-becomes-two-turns.md): a continued response became two turns.
- [1746](bug-1746-a-file-is-lost-with-a-stopped-reply.md): a patron's file was never sent if its first reply was stopped.
- [1747](bug-1747-continue-is-searched-for.md): with documents, Continue did not continue.
- [1750](bug-1750-a-changed-request-got-the-old-reply.md): a changed request got the old reply.
- [1751](bug-1751-fields-were-ignored-in-some-apis.md): fields of one API were ignored in the others.
- [1751](bug-1751-template-variables-do-not-override-the-effort.md): a template's variables did not override the effort.
- [1752](bug-1752-a-header-of-0-switched-the-assistant-on.md): a header of 0 switched the assistant on.
- [1753](bug-1753-echo-scores-an-end-token-as-impossible.md): `echo` scored an end token as impossible.
- [1754](bug-1754-log-probabilities-do-not-match-their-tokens.md): a completion's log probabilities did not match their tokens.
- [1755](bug-1755-a-resumed-stream-has-no-guard.md): a resumed stream has no guard against a hidden cut (open).
- [1756](bug-1756-a-new-request-met-its-own-tombstone.md): a new request met its own tombstone.
- [1757](bug-1757-a-refused-request-ran.md): a refused request ran all the same.
- [1758](bug-1758-restore-ignores-the-recorded-model.md): `restore` ignored the recorded context and format of weights.
- [1760](bug-1760-three-figures-were-wrong.md): cached tokens, dropped messages and `stop_reason` were wrong.
- [1761](bug-1761-progress-and-request-ids-went-missing.md): progress and request ids went missing.
- [1762](bug-1762-a-row-of-usage-is-short-and-not-marked.md): a row of `usage` is short and not marked (open).
- [1763](bug-1763-untrue-figures-on-the-dashboard.md): the dashboard said untrue things of terminals and outages.
- [1764](bug-1764-a-terminal-is-blamed-for-a-missing-draft-model.md): a terminal is blamed when the anchors offer no draft model.
- [1765](bug-1765-the-terms-can-be-skipped.md): patrons could chat without agreeing to the terms of use.
- [1766](bug-1766-the-demo-with-a-witness-or-cells.md): the demo did not work with a witness or with cells.
- [1767](bug-1767-steps-of-the-manual-fail.md): some steps of the manual fail as printed (partly open).
- [1768](bug-1768-the-lab-counts-too-few-chats-as-read.md): the lab counts too few chats as read.
- [1769](bug-1769-drafts-cost-tokens-in-an-overload.md): drafts cost tokens in a sudden overload.
- [1770](bug-1770-a-token-has-one-price-at-any-position.md): questions on a long document pause every reply.
- [1771](bug-1771-echo-is-admitted-as-plain-prefill.md): requests with `echo` are admitted to a long queue.
- [1772](bug-1772-bad-peers-slow-a-few-clients.md): bad peers slow the slowest replies of a few clients.
- [1773](bug-1773-download-sessions-take-a-core.md): one token's download sessions can take half of an anchor's core.
- [1774](bug-1774-closing-downloads-stall-an-anchor.md): download sessions that close together stall an anchor's peers.
- [1775](bug-1775-one-token-keeps-others-from-fetching.md): one join token can keep all other terminals from fetching a model.
- [1776](bug-1776-terminals-records-are-wrong.md): terminals are blamed, refused or forgiven wrongly.
- [1777](bug-1777-a-file-crosses-the-link-many-times.md): a draft model crosses a branch's link many times.
- [1778](bug-1778-a-download-crawls-or-never-ends.md): a download crawls, or never ends.
- [1779](bug-1779-a-terminal-passes-its-limits.md): a terminal keeps a port open, passes its disk's limit, or works with no watcher.
- [1780](bug-1780-standbys-with-no-room.md): long chats are mirrored to a standby that has no room.
- [1781](bug-1781-own-drafts-take-unbounded-memory.md): an anchor's own drafts take memory that no setting bounds.
- [1782](bug-1782-long-chats-stop-the-service-on-a-slow-link.md): one key's long chats stop the service on a slow link (open).
- [1783](bug-1783-a-large-document-pauses-all-replies.md): a large document pauses all replies (open).
- [1784](bug-1784-snapshot-is-sent-by-calling-back.md): a blocked port and one dead machine stopped a cluster with a witness.
- [1785](bug-1785-a-document-is-lost-to-patrons-with-the-directory.md): a document that was being replaced is lost to patrons with the directory (open).
- [1786](bug-1786-a-healthy-gateway-refuses-patrons.md): a restarted gateway is healthy, but refuses patrons (open).
- [1787](bug-1787-clients-hang-after-a-cut-of-a-minute.md): clients hang after a cut of a minute (open).
- [1788](bug-1788-sigterm-is-lost-between-two-models.md): an anchor ignores SIGTERM between two models (open).
- [1789](bug-1789-patrons-take-many-shares-of-the-embedding-model.md): patrons take many keys' shares of the embedding model (open).
- [1790](bug-1790-two-paths-gave-up-on-the-directory-early.md): some chats ran as private although the directory answered in time.
- [1791](bug-1791-an-emptied-anchor-is-sent-the-ledger-twice.md): an emptied anchor is sometimes sent the ledger twice (open).
- [1920](bug-1920-join-refuses-an-erased-disk.md): `join` refused a removed server that had erased its ledger.
- [1960](bug-1960-text-beside-a-call-is-dropped.md): what the assistant said beside a call was dropped.
- [1961](bug-1961-a-count-leaves-out-the-system-prompt.md): a count of tokens left out the operator's system prompt.
- [1980](bug-1980-the-dashboard-loses-the-result-of-an-upload.md): the dashboard lost an upload's result, and names had two spellings.
- [1981](bug-1981-the-search-misses-words.md): the search missed "ascenseur", "wifi" and Thai.
- [2000](bug-2000-one-schema-ends-the-anchors.md): one small schema ended two anchors.
- [2001](bug-2001-rewriting-schemas-takes-an-anchors-threads.md): rewriting one request's schemas took 13 s of an anchor's own thread.
- [2002](bug-2002-pattern-is-read-in-rusts-dialect.md): a pattern was read in Rust's dialect.
- [2003](bug-2003-node-transport-sends-the-key-to-another-host.md): the Node transport sent the key to another host.
- [2004](bug-2004-a-strict-repeat-got-the-lax-call.md): a repeat that made its tool strict got the lax call.
- [2020](bug-2020-an-erasure-misses-a-request-on-another-api.md): in cells, an erasure on one API missed a request that was on its way on another.
- [2021](bug-2021-a-cell-drops-a-repeated-erasure.md): in a cell, `anchors choose` said that it repeated an erasure, and did not.
- [2022](bug-2022-a-repeated-deletion-gets-404-after-cells-remove.md): a repeated deletion gets 404 after `cells remove` (open).
- [2023](bug-2023-a-reading-loses-its-summary.md): two clients that read one finished reply could get it without its summary.
- [2024](bug-2024-a-directory-forgets-embedding-models.md): a new directory forgot which files an embedding model's name meant.
- [2025](bug-2025-an-invited-cell-gets-another-context.md): a cell that is invited with `--model` gets another context (open).
- [2026](bug-2026-a-change-of-settings-renames-the-model.md): a change of a model's settings renames the model (open).
- [2027](bug-2027-a-terminals-count-falls-if-its-token-was-replaced.md): a terminal's count falls if its join token was replaced (open).
- [2028](bug-2028-no-server-can-join-a-lone-witness.md): no server can join a witness that alone survives (open).
- [2029](bug-2029-restored-totals-vanish-with-a-forgotten-cell.md): restored totals vanish with a forgotten cell (open).
- [2030](bug-2030-backup-drops-a-replaced-servers-settings.md): a replaced server's first backup dropped the lost server's own settings.
- [2040](bug-2040-a-repeat-can-switch-the-search-off.md): a repeat can switch the search off, and gets the first reply.
- [2050](bug-2050-an-erasure-is-told-in-the-last-patrons-language.md): the news of an erasure stayed in the last patron's language.
- [2060](bug-2060-framed-text-is-taken-as-hidden.md): a PDF lost the text inside a frame.
- [2061](bug-2061-typed-tabs-shift-columns.md): typed tabs put cells under the wrong headings.
- [2062](bug-2062-a-real-hyphen-is-dropped.md): a hyphen that ended a PDF's line was deleted from an address.
- [2063](bug-2063-a-style-that-shows-text-is-skipped.md): text was left out because the rule that shows it was not understood.
- [2064](bug-2064-some-white-text-is-kept.md): some white text on a web page is kept with no note.
- [2070](bug-2070-a-flagged-question-was-open-when-asked-again.md): a question that an unknown flag made private was open when asked again.
- [2071](bug-2071-a-remark-beside-results-lost-its-peers.md): a remark beside tools' results made a chat private.
- [2072](bug-2072-a-background-response-lost-its-peers.md): the turn after a background response was private (partly open).
- [2073](bug-2073-a-reply-stopped-late-lost-its-peers.md): a reply that was stopped after its last token was written made a chat private.
- [2074](bug-2074-open-chats-lose-their-digests.md): an open chat can lose its digest, and so its peers (open).
- [2080](bug-2080-a-harmless-format-was-refused.md): a harmless `format` was refused.
- [2081](bug-2081-a-chat-that-opens-with-a-result-was-refused.md): a chat that opens with a result was refused.
- [2082](bug-2082-advice-after-a-revocation-broke-a-lone-gateway.md): the advice after a revocation broke a machine that has only a gateway.
- [2083](bug-2083-choosing-a-side-that-has-lost-a-voter-is-a-dead-end.md): choosing a side that has lost a voter is a dead end (open).
- [2084](bug-2084-a-new-ledger-raises-a-service-in-mid-upgrade.md): a new ledger raises the version of a service in mid-upgrade (open).
- [2085](bug-2085-text-stays-where-only-a-follower-can-call.md): erased text stays on an anchor that only a follower can call (open).
- [2086](bug-2086-a-later-disk-that-choose-missed-is-deleted-unread.md): a later disk that `choose` missed is deleted unread (open).
- [2087](bug-2087-a-removal-was-shown-before-a-cell-knew.md): a removal was shown as finished before any cell knew of it.
- [2160 and 2161](bug-2160-uneven-anchors-of-a-mixture.md): a mixture's anchors got uneven shares of peers and streams.
- [2162](bug-2162-the-new-cost-model-ran-away.md): the new cost model could run away.
- [2170 and 2171](bug-2170-great-noise-hides-costly-drafts.md): on a very noisy machine, drafts can pass the limit of 1.2 (open).
- [2172](bug-1771-echo-is-admitted-as-plain-prefill.md#bug-2172-the-first-fix-refused-requests-that-040-answers): the first fix of 1771 refused requests that 0.4.0 answers.
- [2173 to 2176](bug-2175-a-prompts-price-runs-away.md): faults of the new model of cost and of pacing (2175 is open).
- [2163](bug-2163-a-new-request-gets-410-across-cells.md): a new request can get 410 in a service of several cells (open).
