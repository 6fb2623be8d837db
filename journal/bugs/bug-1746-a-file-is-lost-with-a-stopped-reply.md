# Bug 1746: a patron's file was never sent if its first reply was stopped

An independent check of the chat page found it. A patron attached a file, pressed Stop while the model was reading it, and then asked about it. The chat showed the file's name, but the request held only the new question.

## Cause
Chat templates need questions and replies to alternate, so the page leaves out a turn that has no reply. The file belonged to that turn. A refusal, or a Stop during the model's reasoning, did the same.

## The rule, and the fix
Every file that the chat shows is in its requests, until the context drops it. The file of a turn that has no reply now goes with the next question. The stopped question itself is still left out, since the patron may have stopped it on purpose.

Two other cures were rejected. An empty reply in the history is a pattern that a small model can copy. Putting the question back in the box would need a second case for a box that already holds another file.

## Cost
A patron who stops one file and attaches another sends both. If they do not fit together, the page says that the chat has grown too long.

## Tests
"a file whose reply was stopped before its first word goes with later questions", and its twin for a refusal, in `browser/context.test.js`.
