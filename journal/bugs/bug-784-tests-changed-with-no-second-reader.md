# Bug 784: seven changes to tests had no second reader

**Found by** a reading of the history. A change to a fault test needs a reader who did not write it, and these had none on record.
An independent check has now read each difference beside the code that it tests. It did not run the former versions again.

| change | verdict | why |
|---|---|---|
| c32eca1f presses Copy by the keyboard | It hid a fault, and is undone. | The click missed because of [bug 682](bug-682-click-misses-while-scrolling.md). The test clicks again. |
| cd266941 excuses an erasure that was never confirmed | Looser, as the promises allow. | The excuse needs the client's last try to overlap the loss of something that the request needs. That can be a cell or a link to one, and not only the directory, as its comment has it. Any status but 204 and 503 still fails, as does a read after a 204. It would hide an erasure that hangs for another reason, if its last try meets such a fault. Its other change only avoids a division by zero. |
| fefbec00 has the operator make every cell a default one | Looser. | A cell that is added with another model is rightly not a default one, so some repair was needed. But every cell gets it, whatever its model. So the simulation can miss a cell that wrongly stops being a default one, which is near to [bug 922](bug-922-new-directory-shows-one-default-cell.md). |
| fefbec00 forces fewer recoveries of the directory | Looser. | With over one node missing, it now forces one only if a directory's disk was lost. So a directory that splits is no longer simulated, and nor is a quorum of it that was left out and resumes, as in [bug 674](bug-674-left-out-quorum-resumes.md). `scenarios/splits.rs` has such splits for one ledger, with no cells around it. |
| 9a03b273, in `leases.rs` | As strict about the limit. | The former clients did not wait for their replies to end, so six of them could rightly be refused. There are now ten times as many requests in the overload. Streams end by cancellation, so this test no longer frees a place by finishing a reply. |
| 9a03b273, in `directory.test.js` | Lighter, and hides nothing known. | The long chat takes an eighth of the turns, since it would have outgrown the context. It still takes one in any outage, and every new chat is still checked. |
| 4b559ef4, a node's allowance for stalls | Stricter. | Its stalls last 180 ms, so they cannot earn the greatest allowance of 250 ms, which it had expected. A tolerance became an equality. |
| 98235d52 slows the stand-in | As strict. | The reply only holds a change of model up. No assertion or limit changed. |
| bababaf2, in `bare_servers_give_real_answers_and_terminals_follow_the_draft_model` | As strict about the outcome. | It waits for the same bytes that it used to expect at once. It no longer requires that the new model is whole whenever the old file is gone and the terminal is joined. |

The operator now restores the default cells only in a run that has ordered a change of model.

The seeds from 13000000 split a directory again, and on purpose. One node is recovered by force, the other two resume out of its reach, and the operator keeps one side.
`every_promise_holds_when_the_directory_splits_and_the_recovered_side_is_kept` runs them. Keeping the other side showed [bug 1030](bug-1030-cells-obey-a-directory-that-was-given-up.md).
