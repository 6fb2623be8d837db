# Bug 2072: the turn after a background response was private (partly open)

**Found by** an independent check of the API.

**How it showed.** A client polled a `background` response and sent its output back in `input`. That turn and all later ones ran as private.

**Cause.** Only the request that started a reply left its digests, and that request had been answered before the first token.

**Fix.** A gateway that reads a background response again makes the digests from the stored input. It does so only if it already knows the question to be as open as the reply, so reading can never make an unknown history known.
Having the first gateway read every background response to its end was rejected, since no request would be charged for that memory.

**Cost.** Each reading of such a response makes its digests again, and sends them to the other gateways.

**Still open.** A digest is keyed by the cache scope, and a response does not store its salt. So the next turn is still private if the body had a `cache_salt` or named a user. The cure to try is to store the scope with the response.
A response whose input ends with a message of the assistant's is left out too, since a question's digest does not cover that message.

**Tests.** `a_background_response_joins_its_history_when_it_is_read_if_its_question_is_known`, and `a_background_response_for_a_named_user_joins_its_history`, which is expected to fail.
