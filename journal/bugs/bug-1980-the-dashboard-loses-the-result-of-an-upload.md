# Bug 1980: the dashboard lost an upload's result, and names had two spellings

## How it showed
It was found by an independent check of the pages. A refusal was never shown if Done had been pressed. With a cell down, files that were in the list were counted as not added. A name with an accent, as a Mac saves it, could not be typed, and could be listed twice.

## Cause
The result was written into a closed dialog. Every error counted as a refusal. Names were compared byte by byte.

## Fix
The dialog opens again if there is anything to tell. `cells_unreachable` counts as added, and its message is still shown. A name that looks the same as a listed one means that document. The dashboard can also show a document's text.

## Test
"the dashboard says what was left out, even after Done, and shows a document's text" in `documents.test.js`
