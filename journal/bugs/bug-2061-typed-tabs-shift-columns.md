# Bug 2061: typed tabs put cells under the wrong headings

## How it showed
It was found by an independent check of the operator's tools. In a text file's table, one name was too long for its tab stop, and a child's price came out under the heading for adults. Release 0.4.0 kept the order of the cells.

## Cause
Unless all rows lined up exactly, every tab was taken to end a cell, as a spreadsheet's does.

## Fix
Tabs are counted only with a sign of a spreadsheet: no row is wider than a first row that has no two tabs together, or all rows have equally many tabs but not equally many cells. Otherwise the fullest rows give their cells in order, and a shorter row must line up with the first of them. If it does not, the lines stay as they are.

## Cost
A table that stays as lines does not show which of its cells are empty. A spreadsheet with an empty heading, and equally many filled cells in every row, is read as if it were typed.

## Test
`cells_that_were_lined_up_with_typed_tabs_stay_under_their_headings`
