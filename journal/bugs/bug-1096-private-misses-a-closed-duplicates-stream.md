# Bug 1096: Private left the open stream of a closed duplicate running

**Found by** an independent check of the pages.

**How it showed.** A duplicated tab asked a second question and was closed in mid-reply. Private was pressed in the first tab, which said "Private now". Peers went on to draft 117 of the stream's last 150 tokens, and its prompt was the whole chat.

**Cause.** Private erased only the unfinished turn of each tab that heard of it. Stop did the same, so it left a closed duplicate's private stream of the stopped reply. The notice, too, went only by its own tab's reply.

**Fix.** All tabs share one list of streams (`pages/chat/streams.js`), with the chat, turn and privacy level of each. Every decision picks its streams from that list, through `Conversation.eraseListedStreams`.
A private chat erases every stream that is not private, however it became private. Stop, Retry and Edit erase every stream of the turns that they withdraw. The notice goes by the running replies of all copies.

**Cost.** Private also erases the chat's finished open replies from the servers, at one request each. The list cannot tell for certain which have finished, and the page never reads them again.

**Tests.** In `browser/duplicates.test.js`: "Private erases the open stream of a closed duplicate", "Stop erases a closed duplicate's own stream of that reply", and "with no peers, the notice goes by a duplicate's open stream until a private question erases it".
