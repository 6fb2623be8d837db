# Bug 1747: with documents, Continue did not continue

An independent check of the chat page found it. After Continue, the model wrote of another service, and then said that the passages do not mention it.

## Cause
The gateway searched the documents for the button's own sentence, and gave the model whatever matched that.

## The fix
Continue is not searched for, by the rule of [bug 1620](bug-1620-passages-for-a-patrons-own-file.md). Passages are no part of a chat's history, so the page quotes those of the cut reply before its question, as it does a file.

Four ways were tried with SmolLM2-360M at a temperature of 0.2, once each on four replies about six rules that had been cut short. The judgements are model-labelled, and the sample is small.

| Continue was given | went on with true rules | invented a rule | did not go on |
|---|---|---|---|
| the same passages from the gateway, with its instruction | 0 | 0 | 4 |
| no passages | 0 | 3 | 1 |
| the passages, quoted before the button's sentence | 1 | 1 | 2 |
| the passages, quoted before the first question (chosen) | 2 | 1 | 1 |

The first of these was built first. The gateway's instruction tells the model to send the patron to the desk if the passages do not mention what is asked, and they never mention continuing.

**Cost.** The request differs from the last one at the question, so the chat is prefilled again from there.

The same rule mends a press of Private just after the library's first document was added. The reply had begun with no passages, and the private stream was given some, so the reply started again.

## Tests
In `browser/context.test.js`, "Continue is not searched for, however often it is pressed or retried" and "the library's first document does not make Private start a reply again".
