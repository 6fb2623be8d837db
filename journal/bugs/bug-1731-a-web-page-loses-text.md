# Bug 1731: a web page lost captions, footers and lists

## How it showed
It was found by an independent check of documents. "July only" and "Closed on holidays" were missing from a table of hours, with no warning.

## Cause
`html2text` keeps only the children that it expects under a table or a list.

## Fix
The page is parsed by `html5ever`, and every node of the tree is visited once. Text is kept unless a rule leaves it out. A page's title and its links' addresses are kept too, and the encoding that it declares is used. [The design](../reading-files.md) has the options.

## Test
`a_page_keeps_its_title_captions_footers_loose_lists_and_links`, and `web_pages.test.js`, which compares random pages with Chromium's `innerText`
