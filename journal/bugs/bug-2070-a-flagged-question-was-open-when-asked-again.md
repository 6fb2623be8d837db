# Bug 2070: a question that an unknown flag made private was open when asked again

**Found by** an independent check of the API.

**How it showed.** A first question with `"sensitive": true` ran as private. A peer was sent it when it was asked again without the flag, and in a later turn that vouched for its history.

**Cause.** The fix for [bug 1612](bug-1612-unknown-flag-ran-as-open.md) ran such a request as one with an unknown history, and those write no record of a private chat.

**Fix.** A request with an unknown flag counts as one that has `"private": true`. The flag can only raise a level. A name that plainly asks for privacy, such as `is_private`, is still refused.

**Cost.** Such a request takes room among the records of private chats, and can be refused as any private one can. The level is part of the digest of a request's body.
So a flagged completion or message gets 409 if it is repeated under its `Idempotency-Key` across releases, with one attempt at a gateway of 0.4.0 and one at a newer gateway.
Sending the level beside the request would avoid that, but needs a new message on the link and a change in the anchors, and was not tried.

**Test.** `a_flag_that_is_not_understood_asks_for_the_record_of_a_private_chat`.
