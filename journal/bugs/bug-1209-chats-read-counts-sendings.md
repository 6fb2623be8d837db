# Bug 1209: "Chats read" counted each sending of a chat

Fourteen requests gave 29, because the pool counted a chat for a join token whenever one more of its peers began a job on it.

Each stream now keeps the set of join tokens that it has been shown to, and counts once for each. Counting once in all would hide a branch that reads chats which another branch read first, and finding such a branch is the figure's purpose.
A stream that moves to another anchor counts again there, since the set is not replicated, and the manual says so.

The cost is a small set for each stream. `the_operator_sees_what_a_join_tokens_peers_have_read_and_delivered` now has a second reader of one chat.
