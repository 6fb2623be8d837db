# Bug 1717: a deadly request reached a third anchor

**Found by** an independent check of what callers can send.

**How it showed.** Each anchor that began to tokenize one chat stalled for half a second and then died, as a process does that prints a backtrace or dumps its core. All three got the chat.

**Cause.** The gateway asked another anchor after 250 ms of silence, and counted an anchor against the request only once its link had broken.

**Rule and fix.** An anchor that has been sent a caller's request is a suspect until it has answered or has proved to be alive, and a request never has more than two suspects. `upstream/attempts.rs` keeps that record.
Once a request has needed a second attempt, the gateway probes each suspect with a search for nothing, which release 0.4 answers too. Two answers 125 ms apart, with no word of tokenizing between them, clear the anchor.

**Options that lost.**

- Never asking a third anchor while two are unanswered would slow a failover. The second anchor is often alive, and waiting for a leader that is gone.
- A link's keep-alives cost nothing, but they go on while a large request is still crossing a slow link. A probe is read after the request.
- One probe is answered as the request arrives, which is before the anchor first says that it is tokenizing.

**Cost.** Two small messages for each attempt of a hedged request. With one anchor paused, the third is still asked after 500 ms. With two paused at once, a request waits for one of them even if five anchors would have a quorum, as it already did once their links had broken.

**Tests.** `a_request_that_stalls_each_anchor_before_killing_it_reaches_only_two` and `a_third_anchor_is_asked_on_time_if_the_second_is_only_waiting_for_the_ledger`.
