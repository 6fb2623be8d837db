# Bug 734: a site that was cut off ignored a confirmed change of the page

## How it showed
An independent check of sites got 204 for a new system prompt. Patrons' chats at a site that was cut off began under the old one.

## Cause
The change was confirmed once any cell had it.

## Fix
It succeeds only once every cell has it, and otherwise names those that do not, as a revocation does. Refusing patrons at the site would have stopped the chat page there.

## Cost
While a cell is down, saving the settings reports 503, although they take effect in the other cells.

## Test
`a_change_of_the_page_names_a_cell_that_lacks_it_and_succeeds_once_that_returns`.
