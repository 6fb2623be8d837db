# Bug 608 (open): three crashes in turn pause replies for over 5 s

It continues [bug 435](bug-435-three-crashes-without-shared-memory.md).

**Test.** `without_shared_memory_three_crashes_in_turn_pause_replies_for_under_5_s` is expected to fail.
