# Bug 623 (open): schemas that turn costly together pause their key's other replies

It continues [bug 185](bug-185-new-costly-replies-delay-a-rebuild.md).

**Test.** `a_reply_pauses_for_under_a_second_when_dozens_of_its_keys_others_turn_costly` is expected to fail. It times real processes, so it runs only with `--run-ignored`. It gave 4.5 s beside 60 such replies, and under a second alone. That was one run, on a busy machine.
