# Bug 937: two cells that are added together give one name to two models (open)

## How it showed
An independent check of the fixes to backups and cells found it. Two `cells add` at once both succeeded, with different weights under one new name.

## Cause
`model_names::check` skips cells that are joining, and is not atomic with `Promote`.

## What was tried
No fix was tried. Adding one cell at a time avoids it.

## Test
It has none.
