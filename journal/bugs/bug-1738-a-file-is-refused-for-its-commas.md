# Bug 1738: an ordinary file was refused for its commas, or for coming fourth

## How it showed
It was found by an independent check of the gateway's guards. A PDF of 481 KB got 400 for memory. One command added only three or four of eight large files. A stored response that held 424,000 braces could be neither read nor erased.

## Cause
Every comma and brace was priced as a JSON value: in a file, inside a string, and in a stored label, none of which is parsed as JSON. A file also counted against the 16 MiB a second that an account may have parsed or sent to the anchors.

## Fix
Only the marks outside strings, in a text that is parsed as JSON, are priced as values. A file is charged for its length. Only its extracted text counts as traffic, and the gateway waits for that allowance instead of refusing.
Retrying in the command and in the dashboard would have needed the same loop twice, and in every script. An erasure reserves no memory for the label.

## Test
`large_files_are_added_one_after_another_whatever_bytes_they_hold`, `a_response_whose_text_is_all_braces_can_be_continued_read_and_erased` and `only_the_marks_outside_strings_are_charged_as_values_however_the_text_is_cut`
