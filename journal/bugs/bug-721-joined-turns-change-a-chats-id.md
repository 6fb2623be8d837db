# Bug 721: a private chat on `/v1/messages` reached peers if the user wrote twice in a row

An independent check of the gateway's guards found it. The first turn was private and got no reply, and the second did not repeat the level. Open peers were sent both questions.

## Cause
Anthropic's API joins consecutive turns of one role. A chat's id is a digest of its messages up to the first question, and was taken after the joining. The first question had grown, so the ledger saw a new chat.

## Fix
The id is taken from the messages as they were sent, in every API (`protocol/src/serving/chat_identity.rs`). Where joining has changed them, the gateway puts the id in the request's label.
The id of the joined turns is looked up too, since 0.2 recorded chats under it.

Not joining at all was simpler. It would have changed the prompt, which templates that want alternating roles refuse, and would have lost 0.2's records of such chats at the upgrade.

## Cost
A request whose first turns are joined cannot repeat or resume a reply that a gateway of 0.2 began. It gets 422. An application that adds text to the first message itself still makes a new chat, as SECURITY.md says.

## Test
`whatever_follows_the_first_question_the_chat_keeps_its_id` generates conversations, and sends each to all three APIs.
