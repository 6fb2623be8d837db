# Bug 912 (open): a hung grammar worker pauses replies

If an anchor's grammar workers hang, its replies with schemas pause for 10 s for every four of an account, and do not move.

An independent check of the core saw 16 replies pause for 41 s. A worker counts as hung only after 10 s, an account makes four calls at once, and a wait for a mask is never reported as a stall. No fix has been tried since it was found.

**Test.** `a_reply_pauses_for_under_5_s_if_its_anchors_grammar_workers_hang` is expected to fail. It times real processes, so it runs only with `--run-ignored`. Its one reply paused for 10.4 s.
