# Bug 1736: a form lost its values, and "$5" with a footnote became "$51"

## How it showed
It was found by an independent check of documents. A filled form was read as a blank one, and a footnote's mark joined the price before it.

## Cause
Values and typed-on text are annotations, which were not read. A glyph's size and height were ignored.

## Fix
Annotations are drawn with the page, and their words join the line that they stand on. One with no appearance gives its value instead. A small raised digit becomes a superscript digit, in HTML and on the chat page too.

## Test
`what_was_typed_onto_a_page_or_into_its_form_stands_beside_its_label` and `tables_footnotes_and_struck_prices_are_read_as_they_look`
