# Bug 771: one join token keeps every branch from joining

**Found by** an independent check of the terminals.

**How it showed.** A token for one terminal held 64 downloads open. Another branch's terminal, with its model cached, could not join for 90 s.

**Cause.** Questions and downloads of all tokens shared one semaphore. Turns to download and slots for joined peers were also first come, first served.

**Fix.** A question needs no place. Download places, turns and slots are each shared max-min fairly among tokens, by one type. A peer takes a slot only after its token's limit has admitted it.

**Cost.** On a full anchor, a peer of the largest branch can be disconnected, and a download can lose its turn and resume later.

**Test.** `a_join_token_that_holds_every_place_and_turn_keeps_no_other_from_its_model`, `one_join_token_that_fills_an_anchor_gives_way_to_another`, and generated cases in `fair_places.rs`.
