# Tests that have changed since 0.2

An independent check read every difference that removes a line from a test, a rig, the lab's checkers or `scripts/`, from 7f81f9e2 to 67c4a9e3. It also compared the names of all Rust tests.
No seed or time limit of a fault test changed, and no existing test became ignored or expected to fail. Paths leave out `crates/`.

## Looser
| test | what it no longer shows |
|---|---|
| `a_peer_leaves_at_a_key_press_and_returns_once_the_machine_is_idle` | It types until the peer leaves, where it pressed one key, so it would pass if the watcher missed a single press. It also gives `--idle-after=5s`, so the default of five minutes is not tested. It does now check that the peer stays away for the whole time. |

## They now expect another behaviour
Each is as strict about the new behaviour as it was about the old.

| test | change | reason |
|---|---|---|
| the SDKs behind nginx, and the clients in `anchor/tests` | They use HTTP/1.1. A stream through nginx with its defaults used to be served, and must now be refused with advice. Two unit tests of resets went with `link/src/resets.rs`. | [728](bugs/bug-728-http-1-0-hides-a-cut.md) |
| `gateway/tests/api/shutdown.rs` | A stream whose client may be Node must lack `Connection: close`, and any other answer must have it. | [726](bugs/bug-726-connection-close-hides-a-cut.md), [1040](bugs/bug-1040-orderly-stop-drops-the-next-request.md) |
| `scripted_gateways.json` | Two cases required that a repeated deletion's 404 became a success. One case now forbids that. A cancellation is tried until it is answered. | [908](bugs/bug-908-deletion-that-never-happened.md), [906](bugs/bug-906-cancellation-lost-in-an-outage.md), [1043](bugs/bug-1043-cancellation-lost-in-a-long-outage.md) |
| `scenarios/splits.rs` and `branches.rs` | A quorum that was left out had to go on serving, and must now stop within 5 s. Both disks are still checked, and restarts are still counted. | [674](bugs/bug-674-left-out-quorum-resumes.md) |
| `scenarios/removals.rs` | Two removed anchors return under a new id. A new test requires that the old id stays out. | [725](bugs/bug-725-erased-anchor-joins-again.md) |
| `membership/policy/tests.rs` | Two expected sets of voters gave one site a majority, and now give two sites equal votes. | [700](bugs/bug-700-one-site-commits-alone.md) |
| `drafters.rs` and `servers/offers.rs` | They ask for `--share-model all`. Two new tests have the default. | A target from a local file is no longer shared unasked. |
| `embeddings.rs` | A gateway with other files used to stop all gateways, and new files were taken once all had them. Now only that gateway stops, and other files stay refused. | [654](bugs/bug-654-embedding-files-in-turn.md), [655](bugs/bug-655-one-gateway-stops-all.md) |
| `the_longest_and_oddest_messages_can_be_tokenized` | A byte that has no token must be refused, and the other five texts must not be. | [665](bugs/bug-665-dropped-bytes.md) |
| `nothing_runs_for_a_request_whose_last_choice_was_refused` | It expects 400 where it expected 429. Its large request is still refused only after some choices were placed, so their room must still be given back. | [767](bugs/bug-767-choices-that-never-fit.md), [915](bugs/bug-915-more-choices-than-at-once.md) |
| two digests in `hub/tests` | They pin other bytes. | A conversion now records end tokens, named tokens and merges. |

## As strict, or stricter
- `servers/split_keys.rs` gives `--repeat none`, after checking that the command asks and that `--yes` alone is refused.
- The test of bug 620 is no longer expected to fail.
- The gateway's mock ledger answers a search, where it used to panic. So those tests no longer forbid one in a cluster without cells.
- The terminals in `drafters.rs` have a fixed `--disk-mib` ([693](bugs/bug-693-tests-depend-on-the-free-disk.md)). The check made that change itself, so it has had no second reader.
- Three of the bugs in `scripts/plant-bugs` follow the code that they patch, and plant the same faults. The check did not run them.
- The rest only follow a changed signature, rename a test, move a helper, or add cases.

## Four later changes
Another independent reading found that none of these hides a fault.

| test | change | verdict |
|---|---|---|
| `survivors_keep_their_old_files_until_the_new_ledger_has_committed` | Where the source dies, the cluster is idle before its power cut. The anchor that is left out had come to hold one more entry, which a quorum could have committed, so it rightly waited for an operator. | The same assertions, in a narrower case. `splits.rs` covers quorums that are left out. |
| The wiretap of `tests/security` | It accepts a first frame of addresses. | It does not check that they are the anchors' own. It first accepted such frames anywhere, which was tightened. |
| `the_list_of_anchors_says_why_one_refuses_an_old_data_folder` | The reasons are on standard error. | Stricter. |
| The terminals of `drafters.rs` | They have a fixed limit on the disk. | The same assertions. No test now covers the default limit. |
