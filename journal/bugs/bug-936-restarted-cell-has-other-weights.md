# Bug 936: a restarted cell served other weights under another cell's name

## How it showed
An independent check of the fixes to backups and cells found it. One cell's model was changed by hand and kept its name. One request and seed then gave two texts.

## Cause
The check from [bug 923](bug-923-two-models-under-one-name.md) ran when a cell was added or promoted, but not when it restarted.

## Fix
The directory's state records each cell's model, and refuses a second model for a name. The cell commits what it was permitted, and starts no stream with anything else, so the rule holds while the directory is down. A new directory hears of all such permissions before it gives one.
A cell that is refused is drained, and resumed by itself when the clash has gone.

`draftmesh model` may replace a model by another of the same name, one cell at a time. That stays allowed, since refusing it would leave no way to change the weights without refusing requests. While it ran, the name could get either model, which is [bug 1010](bug-1010-one-name-gives-two-models-during-a-change.md).

## Cost
Changing the weights of several cells by hand under one name now stops that model when the last cell restarts. A cell whose model changes while the directory is down waits for it, and delays each request that it turns away by a second.

## Test
`a_cell_with_other_weights_waits_until_its_namesakes_have_them_too`, `a_cell_with_other_weights_serves_neither_without_the_directory_nor_under_its_successor` and `a_restarted_cell_does_not_serve_other_weights_under_another_cells_name`.
