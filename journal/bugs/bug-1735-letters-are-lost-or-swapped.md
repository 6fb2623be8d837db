# Bug 1735: letters of Hindi and Thai were lost, and Chinese ones swapped

## How it showed
It was found by an independent check of documents. A PDF from Chromium lost vowels in Hindi and Thai. In Chinese and Japanese, common characters became the radicals that look like them, so a search found nothing.

## Cause
Where glyphs and letters do not match one to one, Chromium and LibreOffice give the letters in `/ActualText`, which `unpdf` does not read.

## Fix
A span's `/ActualText` replaces its glyphs. A glyph that still has no letter refuses the file if it is part of a word, and is named to the operator if it stands alone. Right-to-left text is put in order by Unicode's algorithm.
pdf.js does not read `/ActualText` either, so the chat page folds the radicals and warns the patron of the pages whose letters may be wrong.

## Test
`every_script_is_read_letter_for_letter_as_in_the_page_that_was_printed`, and "the patron is told of words that are struck out, and of letters that are lost" in `files.test.js`
