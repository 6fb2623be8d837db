# Bug 2073: a reply that was stopped after its last token was written made a chat private

**Found by** an independent check of the API.

**How it showed.** A client kept 25 tokens of a reply whose 30 had all been written. The next turn and all later ones ran as private.

**Cause.** The digests of the places at which a client may have stopped were shared only if it hung up before the end. A gateway cannot tell how much a client has shown.

**Fix.** Every reply leaves those digests when its reader is dropped. They are kept in a table of their own, since 33 or more for each turn would have made a busy gateway forget whole replies many times sooner.

**Cost.** Each open turn of an API key sends a third message to the other gateways, with up to 132 digests. The time to make them was not measured.
The second table takes up to about 35 MB. It holds at least the latest 15,000 turns, or about 4,000 if all have reasoning. A client that is more than 32 tokens behind is still not recognised.

**Tests.** `a_reply_that_is_stopped_after_all_of_it_was_written_is_a_known_history` and `the_places_at_which_replies_may_have_been_stopped_push_out_only_one_another`.
