# Bug 936: a restarted cell serves other weights under another cell's name (open)

## How it showed
An independent check of the fixes to backups and cells found it. One cell's model was changed by hand and kept its name. One request and seed then gave two texts.

## Cause
The check from [bug 923](bug-923-two-models-under-one-name.md) runs when a cell is added or promoted, but not when it restarts.

## What was tried
No fix was tried.

## Test
It has none.
