# Bug 1732: hidden notices and old prices were told as fact

## How it showed
It was found by an independent check of documents. A hidden notice had patrons told that the library was closed for snow. A struck-out price was given as the price, "age 12" and "5 at a time" became "age 125", and a merged or empty cell moved hours to another day.

## Cause
`html2text` lays text out for a terminal. It applied no styles, knew few of the elements that begin a line, and its columns were padding, which we then collapsed. So were the tabs of a text file.

## Fix
Each element's style is worked out from the page's own rules, as far as it decides what is seen. Hidden and struck text is left out and named. Tables are put on a grid, with a merged cell in every place that it spans, and each passage of a table begins with its first row. [The design](../reading-files.md) has the options.

## Cost
A line of a `.txt` file that begins with `#` is no longer a heading, since "# of renewals: 2" headed every later passage. A linked style sheet is not fetched, and a few selectors are not understood, so the operator is told of both.

## Test
`hidden_and_struck_text_is_left_out_and_named`, `a_merged_cell_stands_in_every_place_that_it_spans`, `a_text_files_cells_stay_in_their_columns`, `each_passage_of_a_table_has_its_headings_and_whole_rows_even_on_a_later_page` and `web_pages.test.js`
