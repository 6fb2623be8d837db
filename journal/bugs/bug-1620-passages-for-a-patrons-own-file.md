# Bug 1620: a question about a patron's own file was given the library's passages

A run with real models before release 0.4.0 found it, and an independent check of the chat page met it again. Every first reply about a file cited the library's rules, and some said that the documents have no answer.

## Cause
The gateway searched the documents for every turn that a user's message ended. It cannot tell a file from a question, since the page sends both as one text.

## The rule, and the fix
The page knows what kind of turn it sends, so it decides whether there is a search, in `Conversation.needsSearch`. With `X-Draftmesh-No-Search: 1`, the gateway adds no passages and no instruction. A header was chosen over a field because a gateway of release 0.4.0 ignores it.

A later question in the same chat is still searched for. The page cannot tell whether it is about the file or the library, and without passages a model invents opening hours.

## Test
"a question about the patron's own file gets no passages", in `browser/context.test.js`.
