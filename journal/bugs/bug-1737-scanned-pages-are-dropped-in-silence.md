# Bug 1737: scanned pages and typed-on text were dropped in silence

## How it showed
It was found by an independent check of the pages. A scan with a scanner's stamp on each page passed as text, for an operator and for a patron. A patron's typed-on amount was dropped. The warning about blank pages gave a count that read as a page's number, and a reload removed it. This entry also covers bug 1609, in which an operator was not told of scanned pages among ordinary ones.

## Cause
Any character made a page count as read. The warning was a passing notice, and no part of the attachment.

## Fix
A page that has large pictures and few letters is named by its number, unless it has the invisible text of OCR. A file is refused if all its pages are such and carry the same words. One such page is only named, since it could be a poster.
The chat page keeps its warnings with the attachment, and reads typed-on text. It also refuses a PDF that is cut short and an RTF file, tells UTF-16 with no mark from other kinds of file, accepts a valid U+FFFD, and names no number of words when it is the service that finds a file too long.

## Cost
The chat page now has pdf.js list each page's drawing, which decodes its pictures. It names pages with struck-out words and does not remove them, since pdf.js gives the positions of whole runs and not of their letters.

## Test
`scanned_pages_are_named_and_a_stamped_scan_is_refused_unless_its_text_was_recognised`, and `files.test.js`
