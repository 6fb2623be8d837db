# Bug 2064: some white text on a web page is kept with no note

## How it showed
It was found by an independent check of the operator's tools. Text that a class or `rgb(255, 255, 255)` makes white is kept, as in release 0.4.0, and the operator is not told.

## Cause
White is recognised only by three spellings, in an element's own attributes. An element with a class is assumed to have a background, since that may come from a linked style sheet.

## State
It is open, and no fix was tried for lack of time. Dropping such text could lose a visible banner, so the likely fix is to keep it and name it.

## Cost
None so far.

## Test
`text_that_a_class_or_a_function_makes_white_is_left_out_or_named`, which is expected to fail
