# Bug 1734: a PDF's table was read column by column

## How it showed
It was found by an independent check of documents. On a table's second page, all the names came before all the numbers. This entry also covers bug 1627, in which narrow tables ran together and a patron's tables lost their columns.

## Cause
`unpdf` took a table with no rules for two columns of prose. The chat page joined the runs of pdf.js with no regard to their positions.

## Fix
The order of drawing is kept, since programs draw a table row by row and prose column by column. Columns that were drawn one after another are joined into rows only if they are level and neither is prose. Cells are put in columns by their positions, on the chat page too. [The design](../reading-files.md) has the counts for random tables.

## Test
`a_table_that_is_drawn_column_by_column_is_read_row_by_row`, `a_table_keeps_a_column_that_is_empty_on_its_next_page`, `accents_hyphens_and_columns_from_tex_are_joined_into_prose`, and "a PDF keeps its columns" in `files.test.js`
