# Bug 1750: a changed request got the old reply

**Found by** independent checks of the API and of a record of requests under faults.

**How it showed.** An `Idempotency-Key` was used again for a different request, which got 200 and the first reply. The change could be the text of a response's reasoning item, `reuse_sources`, or the header `X-Draftmesh-Assistant`.
In a resume it could also be `chat_template_kwargs`, `truncation` or `add_generation_prompt`.

**Cause.** A chat's encoding must never change, so each later field travelled beside it, and had to be added to a digest by hand. A resume was sent without those fields.

**Rule and fix.** One digest covers all that can change a reply, and repeats and resumes are both compared by it. A resume is now sent with its details, and the gateway adds a digest of everything else that the caller sent.
From ledger version 23 the two go into the ledger's 16 bytes, in a form that shares some bytes with each older form. A reply of an earlier release is thus compared in all that its own digest covers. A response's label has the new digest too.

Sources are compared by the gateway, with those that the stream recorded, because the chat page adds a reply's own sources to its resumes.

**Options that lost.** Putting the new fields into the label needs no new message, but release 0.4's replies would then not be found. Putting the sources into the digest would need a second lookup for each of the page's resumes.

**Cost.** One message of 17 bytes for each request with a key, and 9 bytes in each stored response. Against a reply of release 0.4, 32 bits of the chat's digest are compared in place of 64. Only the reply's own caller can cause a collision.

**Tests.** `a_resume_is_compared_in_full_and_still_finds_what_an_earlier_release_began`, and those in `gateway/tests/api/fields.rs`. One of them changes each field of each API, and fails unless the digest changes or the manual says why not.
