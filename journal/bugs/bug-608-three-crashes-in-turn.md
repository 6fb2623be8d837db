# Bug 608 (open): three crashes in turn pause replies for over 5 s

It continues [bug 435](bug-435-three-crashes-without-shared-memory.md).

**Test.** `without_shared_memory_three_crashes_in_turn_pause_replies_for_under_5_s` is expected to fail.

**Why there is no fix.** Three crashes within half a second leave no copy of the 213,000 tokens of KV cache. Three anchors prefill 14,000 tokens a second each, which takes 5.07 s before any time for restarts or elections.
Only a copy that outlives the processes can keep the limit. That is what `--shared-memory` is, and the only other place is a disk, which copies are promised never to reach.
