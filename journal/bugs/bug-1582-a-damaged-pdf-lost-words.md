# Bug 1582: a PDF file that was cut short was accepted, with words missing

## How it showed
Chromium printed "dogs are **not** allowed *before ten*" to a PDF file. The first 70% of that file was added as a document with no error, replaced the whole copy, and read "dogs are allowed".

## Cause
Chromium writes its fonts last. Even in its strict mode, the parser rebuilds a lost table of objects, and skips any text whose font it cannot use. It says so only in a report on the text's quality, which we did not read.

## Fix
A file is refused if the parser had to repair it, lost a page, or skipped text. The last can also happen in an intact file, if a font does not say which letters it draws.
Accepting such a file with a warning would have been kinder where only a bullet is lost. But the parser cannot tell a bullet from a word, and a patron would never see the warning.

## Test
`a_pdf_file_is_refused_if_only_some_of_its_text_can_be_read`
