# Bug 1208: a question counted as two chats if Private was pressed during its reply

Private erases the open stream and starts a private one, and the ledger counts a chat whenever a stream ends.

| option | why not |
|---|---|
| Mark the second request | The mark would be in the request's digest or in a new field. A resume through a gateway of 0.3 would then get 422. |
| Count no erased stream | Stop and End chat would make real questions vanish from the totals. |
| Mark the erasure | Chosen. The page knows then that another stream follows, and an older gateway or ledger just ignores the mark. |

`StreamAction::Supersede` erases as `Erase` does, and adds only the stream's tokens to the totals, since those were really computed. At first it also left out the prompt, and any caller could send it, so an independent check took a key's requests out of the totals. Only patrons may send it now. It needs link version 16 and ledger version 22, and is sent as `Erase` before that.

A reply that has already ended on the servers when the erasure arrives has been counted, and stays counted. So does one that a duplicated tab asks for again, and one on a page that is used with an API key.

The tests are `a_reply_that_is_superseded_by_another_stream_counts_as_one_chat_with_the_tokens_of_both`, and the last check of "Private starts a reply again if the system prompt has changed since it began".
