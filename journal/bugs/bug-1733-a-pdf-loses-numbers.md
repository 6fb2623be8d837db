# Bug 1733: a PDF lost numbers that looked like page numbers

## How it showed
It was found by an independent check of documents. Numbers at a table's right margin, in a page's last row and in a Hebrew sentence were missing, with no warning.

## Cause
`unpdf` removes what it takes for page numbers, and nothing compared its output with the file.

## Fix
The glyphs now come from `hayro-interpret`, and are laid out by code that drops none. Each page's letters are counted before and after, and the file is refused if any are missing. [The design](../reading-files.md) compares the libraries.

## Cost
Page numbers and running headings are now part of the text.

## Test
`a_number_in_a_margin_is_kept` and `tables_footnotes_and_struck_prices_are_read_as_they_look`
