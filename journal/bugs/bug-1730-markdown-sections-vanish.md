# Bug 1730: every other section of a Markdown file vanished

## How it showed
It was found by an independent check of documents. The sections were divided by `---`, with a heading right after each rule. A patron was told of 20 renewals, where the lost section said three.

## Cause
The parser's option for front matter takes any two rules for its ends, anywhere in the file.

## Fix
Front matter is removed only at the start of a file, only if it has the form of keys and values, and the operator is told. Every byte of the source is then checked against the places of the parser's events, and any words that no event covers are named.
The same check showed that a footnote could be taken for a link's definition, so footnotes are now parsed. A tag that the file never closes, such as `<card number>`, is text.

## Test
`every_section_between_markdown_rules_is_kept_and_only_front_matter_is_left_out`, `markdown_keeps_blanks_in_angle_brackets_footnotes_and_single_tildes` and `text_that_markdown_does_not_show_is_named`
