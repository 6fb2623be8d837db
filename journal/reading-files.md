# Reading a file as its reader sees it

## The problem
Release 0.4.0 passed each file to one library and stored whatever came out. Patrons were then told that the library was closed for snow, and given wrong limits and prices, from files that had been accepted with no warning (bugs 1730 to 1737).

The rule is now that a text has what a reader sees, and that the operator is told of whatever else the file holds, or the file is refused.

Every time below is from a development build, on a machine that had three times as many busy threads as cores.

## PDF: the candidates
Chromium 156, LibreOffice 7.4 and pdfTeX 1.40 each printed the same 120 random tables, with 733 rows. The tables had two to five columns, empty and wrapped cells, and every alignment. Half had rules.
A row counts as right if its cells' words come out together and in order. The last two columns count the sentences of [nine languages](../crates/retrieval/tests/extraction/files/scripts.html) that came out letter for letter.

| library | Chromium's rows | LibreOffice's rows | pdfTeX's rows | Chromium's sentences | LibreOffice's sentences |
|---|---|---|---|---|---|
| `unpdf` 0.52, as in 0.4.0 | 667 | 656 | 645 | 5 | 5 |
| `pdf-extract` 0.12 | 733 | 731 | 666 | 3 | 5 |
| `pdf_oxide` 0.3 | 733 | 553 | 475 | 7 | 6 |
| **`hayro-interpret` 0.10, with our layout** | 733 | 731 | 733 | 9 | 9 |

These tables were new, but the layout had been corrected on earlier ones from the same generator, and the other libraries had no such help. The nine sentences were known while it was written.

- `unpdf` dropped a whole ruled table from one of Chromium's files.
- `pdf-extract` keeps the order of drawing, which is why it does well on rows. It marks no cells, so an empty one moves the rest.
- `pdf_oxide` reads `/ActualText`. It reversed Hebrew, turning 17 into 71, and lost the rest of a line after a footnote's mark.
- All three kept a struck-out price beside the new one.

None of the three says what it left out, so none could have been checked. `hayro-interpret` is a renderer: it reports each glyph, path and picture, and extracts no text. It is all safe Rust, with the standard fonts and character maps built in, so nothing is downloaded.
Binding PDFium or Poppler was not tried. The first is a binary that must be fetched, and the second is under the GPL.

The price is about 1,700 lines of layout of our own. In return it knows what the others cannot: a rule through a word, the rules around a merged cell, and text that is white or covered.

| file | `unpdf`, s | now, s |
|---|---|---|
| Chromium, 238 pages | 1.4 | 1.4 |
| LibreOffice, the same text | 2.7 | 1.4 |
| 100 full pages in Helvetica, which is not embedded | not timed | 1.3 |
| 1,000 such pages | 11 | 23 |

A file of two pages takes 10 to 50 ms.

## PDF: the layout
The first plan was to cut each page at its white gutters. That cannot tell two columns of prose from a table with no rules, which was the fault of `unpdf`. The order of drawing can, so it is kept, and positions only correct it.

Random tables then showed what a fixed width for "a gap between cells" gets wrong.

| what went wrong | the rule that replaced it |
|---|---|
| TeX's stretched space after a sentence became a cell. | A gap of under 3 ems needs support from a nearby line. |
| Chromium's tightest columns ran together, since their gap is a space wide. | On a page that draws its spaces, a gap with none is a boundary. |
| Floats, which are drawn first, pulled their rows to the top of the page. | Joined rows stand where the longer column was drawn. |
| A column that was empty on a table's next page vanished there. | A table that goes on overleaf keeps its columns. |

With the bars and empty cells also required to be right, the counts above were 733, 723 and 733. Eight of the ten misses were one new table that took the columns of the page before, which was then corrected.
The other two are rows that LibreOffice split at the end of a page. Each is read as two rows, as it looks.

The 50 PDF files in Debian's manuals for TeX and some libraries were then compared with `pdftotext`. One is a picture, and seven are refused for a font that names no letters. The other 42 lack 0.6% of its 208,000 words.
In the two files whose differences were looked into, those were words that one of the programs had left hyphenated or split at an accent. The comparison also showed that a frame round a slide made all its text a table, so a grid now needs a rule between two cells.

Two checks guard the result. A plain pass over each page's operators fails the file if a stream, a font or a form is lost or has a wrong checksum, and counts the strings that the renderer should have shown. Each page's letters are also counted before and after the layout.

## HTML
| option | why, or why not |
|---|---|
| `html2text` with its CSS feature | It would still drop the children that it does not expect, and it gives tables as padding. |
| `scraper` | Its selectors are complete, but they and their CSS parser are under the MPL, which `deny.toml` does not allow. |
| `simplecss`'s style sheets | By its source, it gives up on the rest of a block at a declaration that it does not know, and skips `@media`. |
| **`html5ever`, with `simplecss`'s selectors** | Chosen. A rule that hides text, and whose selector is not understood, is named to the operator. |

`web_pages.test.js` compares the words with Chromium's `innerText` on random pages, 200 of them by default. The first 3,000 agree. On the way it showed that a script or a template can be displayed by a style, and led to the find that a form among a row's cells counted as a cell.
The text of a closed `<details>` is kept, although `innerText` lacks it, since a reader can open it.

| file | 0.4 to 0.5 MB, s | 4 to 5 MB, s |
|---|---|---|
| plain text | 0.3 | 1.5 |
| Markdown | 0.2 | 0.4 |
| HTML with 500 rules of style | 1.8 | 15 |

## Knowing which documents 0.4.0 read
A field in `Document` would have needed a new form in the ledger, in the links, in `keys.json` and in backups. Instead, a new text ends with a line feed, which 0.4.0 always trimmed.
The mark travels wherever the text does, and a gateway of 0.4.0 ignores it. A file that is added through such a gateway during an upgrade is rightly named too.

## Telling the operator
The notes travel in a header, so that adding a file still gets 204. They are not stored, since they quote hidden text, and patrons and terminals can read what is stored.
