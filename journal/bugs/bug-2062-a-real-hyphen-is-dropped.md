# Bug 2062: a hyphen that ended a PDF's line was deleted from an address

## How it showed
It was found by an independent check of the operator's tools. A printed page wrapped an e-mail address at its hyphen, and the text gave the address without it. Release 0.4.0 kept the hyphen.

## Cause
Any hyphen between small letters at a line's end was taken to break a word. Browsers and word processors break no words unless they are asked to.

## Fix
The hyphen stays, unless it is a soft one, or pdfTeX made the file and neither half looks like an address or has another hyphen. Sparing only addresses was considered, but would still spoil "part-time".

## Cost
A word that another program broke keeps its hyphen, though the search finds it without. A compound that pdfTeX broke at its only hyphen still loses that.

## Test
`a_hyphen_at_the_end_of_a_line_is_kept_unless_tex_broke_a_plain_word_there`
