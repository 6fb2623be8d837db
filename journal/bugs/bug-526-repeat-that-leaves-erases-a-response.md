# Bug 526: a repeat that failed or left erased an unstored response under the client that still waited

An independent tester of the gateway's fixes found it. It was left by the fix of [bug 374](bug-374-late-news-of-an-earlier-reader.md).

## How it showed
A client read a response with `store: false` and an `Idempotency-Key`, and its gateway was paused or cut off for longer than `--grace`. The same request was sent to another gateway meanwhile, as a client that hedges sends it.
That repeat got `stream_cancelled`, or read a little and left. When the first gateway returned, its client got `stream_erased`, in 6 cases of 6.

## Cause
A reader that had been answered at all superseded the earlier ones, in case their gateways were dead. When it left, no reader seemed to be present, and the grace began.

## Fix
Only a reader that was sent the whole reply supersedes another (`state/unstored.rs`). One that leaves with less only overtakes the earlier readers. They keep the response until they leave, or their gateways are seen to exit.
The same holds for an earlier reader that has yet to be attached.

An overtaken reader that is then sent the whole reply begins the grace, and does not erase the response at once. Its connection may have lost its client, who is then owed the grace for the repeat.

## Test
`a_repeat_that_leaves_does_not_erase_the_stream_under_a_client_whose_gateway_is_silent` and `a_stream_whose_repeat_has_left_is_erased_once_its_first_gateway_is_seen_to_exit` fail without the fix.
`a_reader_that_was_overtaken_does_not_end_the_grace_of_the_one_that_overtook_it` and `a_reader_that_is_sent_everything_supersedes_one_that_was_overtaken` check the rest of the rule.
After the fix, the first client got its whole reply in all 6 of the tester's cases.

Two older tests expected the erasure that was this bug, since a dead gateway and a paused one give the same log. They are `a_reader_that_was_answered_supersedes_a_silent_one` and
`a_dead_gateway_that_attached_no_reader_does_not_keep_a_stream_after_the_next_repeat`. They now report the gateway's exit, and their cases without it are a test of bug 389.

## Cost
If a gateway dies unseen, and its client then leaves a repeat unfinished and does not return, the response is kept for `--retention`. That is a further case of [bug 389](bug-389-given-up-repeat-begins-no-grace.md).
A response that an overtaken reader has been sent is kept for `--grace`. The ledger's state has changed.

## Independent check
With real processes, every first client got its exact text in 52 cases, with up to 20 hedged requests. In two runs under 36 faults, with 2,240 responses, the only erasures under a waiting repeat were 19 of bug 472.
The tester judged that the changed tests had demanded this bug, and are as strict now. One test that the fix of bug 472 had weakened, `a_repeat_voids_the_erasure_that_it_overtakes`, has its old case again.
