# Bug 1710: one operator erased another's change without seeing it

An independent check of the dashboard found it, in Chromium. Two operators had the form open, and one added a translation to the terms. The other was told to open the settings again, did so, and saved. The translation was gone, and the form had never shown it.
Adding a document also made another operator's save fail, and the logo that they had picked was then dropped.

## Cause
After a 409, the form put the edited texts aside. When it was next opened, it laid them over the new settings and took the new revision. The revision therefore vouched for values that no one had seen. A file could not be put aside, and a draft that had been cancelled came back.

## The rule, and the fix
A save changes only the settings that were edited, and only from a value that the form has shown. An edit leaves the form only by being saved, or when the operator agrees to discard it.

After a 409, the form reads the settings and merges each one three ways. If no edited setting has been changed by someone else, it saves again by itself. Otherwise it shows the other version below the field, moves the focus there, and saves nothing until Save is pressed again.
The form remembers what it has sent, so a save of its own that got no answer does not pass for someone else's. That replaced the code that repeated such a save, and the guess that the next revision is one higher.

The same rule mended these:
- Escape and Cancel discarded edits without asking.
- What was typed while a save was on its way was lost when the form closed.
- Fields that had not been edited were saved as the form had reformatted them.
- A revoked operator's dialog stayed over the sign-in form. It now closes, and has the edits when it is next opened.
- In an outage the form opened with empty fields. It now shows only the error.
- `es=Sea amable.` on one line of the terms was saved as English. It is refused with advice.

Merging two versions of one text line by line was rejected: terms of use that no one has read as a whole should not be saved.

## Cost
A save that meets another costs two more requests.

## Tests
`browser/editing.test.js`.
