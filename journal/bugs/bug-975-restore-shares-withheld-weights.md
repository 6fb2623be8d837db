# Bug 975: a restore shared weights that the surviving servers withheld

## How it showed
An independent check of the operator's tools found it. The backup had `share-model = "all"`, and the operator had since deleted that line. After the restore a terminal downloaded the model.

## Cause
Where two copies of the settings met, an unset `share-model` ranked as `all`, which was the default of 0.2.

## Fix
Against a value that was given, an unset one now ranks as what it means: `none`, unless the settings record a public model. A backup also records `none` if one server's default overrules the others' `all`.

## Cost
`backup` refuses to replace a file from before `share-model` was first set to `all` or `copy`, as it does after any other loosening.

## Test
`a_server_that_withholds_its_weights_by_default_is_stricter_than_one_that_is_told_to_share`
