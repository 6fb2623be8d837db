# A second reading of the tests and promises that changed between 57127203 and f1b8b1af

Someone who wrote none of the changes read every changed or deleted test, the changed sentences of the promises, and six arguments that a bug has no cure. Nothing was built or run.

No seed, time limit or threshold was loosened. `.config/nextest.toml`, the lab's checkers and the simulation's faults are unchanged. No passing test was marked as expected to fail. Ten changes check less than before, and the first three matter most.

## 1. The tests

### Weaker

| test | what is no longer checked | how to restore it |
|---|---|---|
| `removed_disks.rs`: the tests of lost writes, and the one of a corrupt disk. `removals.rs`: the removal after a diverged disk. | They required that a removed replica keep its ledger unless it has proof that the others hold all of it (D22). They now require that one command's bytes are somewhere on the disk. A lost write that has a chat's text, or that the replica had compacted, is now erased, and no test covers either. The test of a last write no longer reads that write back. The test machine's `Ignore` was made worth salvaging, so its test no longer shows that every other command survives. They are stricter in requiring that the text is gone. | Add a lost write that was compacted and a lost stored response, in a rollback that nothing shows. Keep those writes, or mark the tests as expected to fail and list the bug. Have `keeps_only` put the `dropped-*` file back and read the write. |
| `version_2_of_prompts_waits_while_a_gateway_of_the_last_release_is_linked`, deleted | That new prompts wait for an old gateway, and then begin. This release has the same rule for version 3 (`is_upgraded` in `ledger/src/recorded_settings.rs`). The two replacements look only at the ledger's number, and a search found no other test of the rule. | In `the_version_waits_for_a_gateway_of_the_last_release_and_then_refuses_it`, require version 2 of prompts before the raise and version 3 after it. |
| the simulation's later turns of private chats (`lab/src/client.rs`) | Every such turn now sends `X-Draftmesh-Repeats-Privacy: 1`. That is needed to go on testing the chat's record, and the rule is unchanged. But no later turn of a private chat meets the random faults without the header, as a stock client sends it. | Send the header for half of the chats, chosen by the chat's number so that no random draw moves. |
| `an_anchor_refuses_to_start_beside_release_0_2_and_leaves_its_files_as_they_were` | It now runs beside 0.3, under its old name. Nothing checks the refusal beside 0.2 on a disk of version 20 (U8). | Run it for both pairs of fixture and link version, and rename it. |
| `harmonys_template_is_given_every_message_and_call_in_a_shape_that_it_writes` | It is pinned to version 2. The new test of version 3 looks only for four parts of another prompt. | Add the whole expected prompt for version 3. |
| `a_reply_is_one_turn_of_the_assistant_wherever_it_was_cut_and_however_it_is_sent_back` | The earlier message is now `completed`, so a reply that continues a message is no longer cut at every token. The new test has three whole replies and no call. | Keep the unmarked message as a third case, and expect one joined turn. |
| the gateway's test ledger (`rig/ledger.rs`) | It ignores a `Grounding`, where it panicked. So the tests that use it no longer show that a service with no documents sends none. | Panic unless the test has said that it expects one. |
| `openapi.rs` | `reuse_sources` is null, so the object is no longer among the fields that this test sends. | Send the object in one more request, with the assistant's header. |
| `a_restored_cluster_has_the_format_of_weights_that_its_settings_name_or_else_eight_bits`, deleted | Its fallback was bug 1758, and the new test is stricter there. But it also checked that an unknown format such as `3-bit` is refused, which the new one does not. | Add that record to the test in `recorded_model.rs`, and one that names no format. |
| the table of versions in `link/src/handshake.rs` | `15..=17` became `16..=17`. It was the only row in which the two sides share two versions, so the table no longer shows that the higher is chosen. | Put the row back. |

### As strict or stricter

| tests | verdict |
|---|---|
| `lost_chats.rs`, `pending_levels.rs`, `replacement.rs`, `cut_off.rs` and `stale_copies.rs` vouch for their histories | As strict. Without the header they would pass whatever the records said. The unchanged tests of records in `recoveries.rs` and `upgrades.rs` ask an anchor directly, so they still prove what they did. |
| the other four tests in `earlier_gateway.rs`, a download from an anchor of 0.3, 0.3's key files, the list of keys on link 15, the waits of `echo` and `chat_template_kwargs`, and a recovery with survivors of 0.3 | Gone with the support for 0.3. The one that was expected to fail (bug 1380) is replaced by a passing test that such a gateway is refused. |
| the two refusals of documents in `cells/documents.rs`, the refused version in `losses.rs`, the last release in `handshake.rs`, and the unfinished upgrade in `cells/service.rs` | As strict, one release later. An unfinished upgrade is now at version 22, which takes documents. |
| the tests of bugs 568 and 1343 lose `should_panic` | Stricter. The second passes because version 21 is no longer served. |
| `recorded_log.bin` | Stricter. The old recording is kept byte for byte as version 22's, and is still replayed. |
| the random faults in `membership.rs` accept only `Removed` | Stricter about the text. See the first row above for the writes. |
| backups of earlier releases, and `mixed_releases.rs` | Stricter, by version 22 and documents. The page's revision must now be higher rather than equal, which is the new rule. |
| `invitations.rs` | Stricter. The old case asserted bug 1920, and a new test covers it. |
| `echo.rs`, the stop string in `small_model.rs`, and the revoked key in `kept_keys.rs` | As strict. Each asserted a bug, and now asserts the right answer as exactly. |
| `inner_fields.rs`, `responses.rs`, the corpus of strict tools, `scripted_gateways.*`, and `files.test.js` | Stricter. |
| `forms.test.js` | As strict. The final assertion is the same, and `editing.test.js` covers a real conflict. |
| `chat.test.js`, the ready peer in `pages.rs`, the title in the test of extraction, Gemma's template, and two sets of patterns in JavaScript's dialect | As strict. The input changed with the behaviour, and the assertions did not. |
| the three tests that spell out their grammar, the schema's trial, `withdrawals.rs`, `checksums.rs`, `calls.rs` and the scripted anchors | As strict. |
| the tests of extraction and of shared memory, which moved | As strict. Every test is still there. |
| new fields, arguments, imports and messages in other tests | As strict. |

## 2. The promises

Three promises are weaker than the list made at the start of the round.

- **P19, and with it P2 and C4.** No record of a private chat was to expire before the directory had read every cell. SECURITY.md now lets them expire once half of their room is full. If the chat's first question is then asked again, it is open, within a day of the chat's last turn. Bug 1638's file admits that, but SECURITY.md says without exception that such a question stays private.
- **P6.** The exception was an anchor that "hears no other or waits for an operator". It is now one that "hears no member that serves". That is stronger for an anchor that waits, and weaker for two members that are cut off together, such as an anchor and the witness. It also seems to excuse a ledger that has stopped for a rival, whose test is expected to fail.
- **D22.** docs/anchors.md no longer says that a removed anchor keeps its files when it lacks proof. Bug 1605's file admits that the last copy of replies and of compacted writes is then erased. docs/promises.md has no word of that.

U4 to U7 no longer hold for a step from 0.3 to this release, which was decided on purpose. SECURITY.md also admits one new leak, against no listed promise: users of one key and scope can tell whether another has had a given open chat.

Two rows of docs/promises.md say more than the code does. They say that a rejoining anchor makes a lost revocation or erasure again. `may_be_repeated` declines if any change of keys or of the page has been answered since, or if a tombstone may have expired.

The other changed sentences are as strong or stronger.

## 3. The arguments

**Bug 443: not refuted.** Take two runs. In one, a voter is cut off, the other two commit, and they return on an old copy and an empty disk. In the other they commit nothing, and return on a sound disk and an empty one. The anchors hold and hear the same, D3 forbids service in the first, and D4 requires it in the second.
Clocks, files' ages, a second sync and demoting the voter that is cut off all fail, since the copy can be taken after any of them. Two remarks remain.

- "Evidence is used wherever it survives" is too strong. A gateway that saw the write stops only itself, on purpose. One that was cut off with the third anchor never saw it, and serves the revoked key. The promises name only a gateway whose folder was restored.
- The argument assumes that a machine has nothing that a copy leaves behind. A TPM's counter, raised at each revocation, or a hypervisor's generation id would tell some of these runs apart. Not every machine has one, so that is no general cure.

**Bug 138: not refuted.** In both rows the retired anchors hold and hear what live ones would.

**Bug 167: refuted.** The file says that a gateway behind a balancer that passes only HTTPS has no one to ask. That balancer leads to the other gateways, which know the anchors. One of them could give the addresses to a caller that has the gateways' certificate. The hint needs no trust, since the link checks the anchor. Only a gateway whose names lead to no live node at all is beyond help.

**Bug 948: refuted for settings and new keys.** The file says that repeating those could undo a later change. The guard that was built for revocations rules that out, since it repeats a change only if no change of keys or of the page has been answered since. A change of the page or a new key has the same count in its id. The argument stands for replies.

**Bug 1100: refuted in part.** The word of a member that knows of the service is taken only in a survey, which an anchor makes as it starts or rejoins. If that member boots a minute after the images, they hear it and go on serving, although that no longer looks like a power cut. They could take its word from any report. The argument stands for as long as they hear no such member.

**Bug 1330: refuted, except for a pilot.** The argument needs a terminal to draft for one server while the others are down. But an anchor with no quorum accepts no token (P22), so it never has to. A terminal could require that two different servers sign a challenge which is bound to its connection. The image need not list them, since the authority can certify each server, and the token can say that the cluster is no pilot.
One stolen server would then not be enough. The price is a certificate for each server, where all anchors now share one, and a retired server's key would count as a second.

## 4. What was done about it
- **Restored:** the test that new prompts wait for an old gateway, the simulation's turns without the header, the refusal beside 0.2, and the table of versions. The other six rows of the first table are still to do.
- **P19:** the change for [bug 1638](bugs/bug-1638-waiting-records-kept-private-chats-out.md) was taken back.
- **P6** says "hears no other" again, and the two cases that break it are listed under bug 679. The two rows on repeated writes now give the guard's conditions.
- **D22's** cost, and bugs 167, 948, 1100 and 1330, are in the known issues.
- **Four more tests changed afterwards.** The mock of `fetch` in `page.test.js` now answers only the question, since a request for the page's settings could take a piece of the reply. `a_user_cannot_write_an_added_token_that_is_a_marker_and_loses_none_of_its_text` now also requires that the assistant cannot spell `<tool_response>`, and shows what it may spell with `<tool_call>`. In `certificates_are_revoked_in_the_whole_service_or_nowhere` and `no_request_is_refused_because_certificates_are_being_revoked`, the clients that ask during `--revoke-old` no longer check the certificate, since that command now replaces their authority too. Each gateway must then pass the check with the new one.
