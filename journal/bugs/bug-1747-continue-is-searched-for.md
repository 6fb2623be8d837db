# Bug 1747: with documents, Continue did not continue

An independent check of the chat page found it. After Continue, the model wrote of another service, and then said that the passages do not mention it.

## Cause
The gateway searched the documents for the button's own sentence, and gave the model whatever matched that.

## The fix
Continue is not searched for, by the rule of [bug 1620](bug-1620-passages-for-a-patrons-own-file.md). It sends back the passages of the reply that it continues. Passages are no part of a chat's history, so without them the model would have to invent the rest.

The same rule mends a press of Private just after the library's first document was added. The reply had begun with no passages, and the private stream was given some, so the reply started again.

## Tests
In `browser/context.test.js`, "Continue is not searched for, however often it is pressed or retried" and "the library's first document does not make Private start a reply again".
