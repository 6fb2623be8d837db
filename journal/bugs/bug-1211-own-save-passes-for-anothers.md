# Bug 1211: an operator's own save of the page passed for someone else's

## How it showed
With a cell down, a save on the dashboard got 503, which said that the settings were saved but one cell lacked them. After a further edit, the next save said "someone else has changed these settings".

## Cause
The form stayed open, and went on naming the revision that it had been opened with. The same happened after any save whose answer was lost.

## Fix
The form counts the revision up whenever it is told that a save was made. If it was not told, it first repeats that save, which the ledger accepts whether or not it has it already.
Reading the revision again before each save was rejected, since the form would then overwrite a real change by someone else.

## Cost
A save that follows an unanswered one takes two requests.

## Test
"a save that no one confirmed does not pass for someone else's at the next", in `forms.test.js`. `with_a_cell_down_the_page_can_be_saved_again_and_again_from_the_revision_that_is_read` covers the API, which was sound.
