# Bug 374: late news of an earlier reader displaced the one that had an unstored response

It was found by reading, beside [bug 372](bug-372-departed-client-displaces-a-reader.md), and came with the fix of [bug 10](bug-10-unstored-response-erased-early.md).

## How it showed
A client asked for a response with `store: false` and an `Idempotency-Key`, left, and repeated its request. The news of its first reading was committed after that of its second, because a gateway or an anchor was slow.
The second reader's word then counted for nothing, so the response was not erased when it had been sent. If the second gateway was paused for longer than `--grace`, the response was erased while its client waited.

With whole anchors and gateways in simulated time, the waiting client's response was cut off in 3 of 12 seeds.

## Cause
The ledger took the order of the readers from the order in which their news was committed, and remembered only the latest.

## Fix
The ledger remembers the readers of such a response, and erases nothing while one of them is present (`state/unstored.rs`). News that comes twice, or after its reader has left, changes nothing.

A dead gateway's reader never leaves, so a later one must be able to supersede it. A gateway now answers its client only when the ledger has attached the reader (`upstream/unstored.rs`), and says afterwards whether the client was still there by then.
Only such a reader supersedes those that were attached before it. A client that leaves and repeats its request was either answered, and then its readers are attached in the right order, or it was not, and then its first reader supersedes no one.

Numbering the readers as their streams are opened would not have been enough, since an opening can be committed late too.

A request that was held up cannot be told from one that was sent later, which leaves [bug 471](bug-471-vanished-client-erases-a-response.md). A pause before a repeat is attached is
[bug 470](bug-470-pause-before-a-repeat-is-attached.md) or [bug 472](bug-472-repeat-unknown-to-the-ledger.md).

## Test
`an_unstored_response_is_kept_until_it_is_sent_however_late_its_first_reader_is_reported` runs those 12 seeds, and fails without the fix. So do `a_late_word_of_an_earlier_reader_does_not_keep_a_stream_that_has_been_sent` and
`a_reader_that_is_attached_late_does_not_displace_its_repeat_in_either_order` in the ledger, and `a_client_is_not_answered_and_supersedes_no_reader_until_the_ledger_knows_of_it` in the gateway.

## Cost
Such a response begins one commit later, although its stream runs meanwhile. If the quorum is lost within that commit, the client gets 503 where it used to wait. A repeat that is given up within that commit is now a case of
[bug 389](bug-389-given-up-repeat-begins-no-grace.md). The link's `Detach` and the ledger's state have changed.

If the first gateway dies while its news is on the way, the response is still kept too long, which is [bug 393](bug-393-dead-gateways-late-reader-keeps-a-response.md).

## Independent check
The anchor's tests, the 200 seeds of the simulation and the scripts of bugs 8 to 12 pass. With real processes, clients read about 5,000 such responses and broke off thousands of readings, while anchors were paused or killed, or gateways were paused for longer than the grace.
None got 503, and the 960 finished responses that were asked for again had been erased.

Fourteen repeats of very short replies got 410, and none did before the fix. In the run that looked, the gateway had already written the last event to the connection that the client broke, so the erasure is as documented.
It seems to be more likely now, because more of the reply is ready when the answer begins. With replies of 200 tokens it did not happen. It was later found to be more than a race ([bug 543](bug-543-written-is-taken-for-sent.md)).

The two limits that the fix left both lose a response, and are older than it. They are bugs 470 to 472. The tests that the fix changed are as strict as before.
The simulation waited 1.5 s after a response had been sent, in which the grace of 1 s could have erased it too. It now waits 0.3 s, except in the first 1.5 s after its gateway has woken, when new links delay an erasure.
