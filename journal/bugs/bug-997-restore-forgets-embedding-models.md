# Bug 997: one embedding model's name gave other vectors after a restore

## How it showed
An independent check of the operator's tools found it. A gateway whose model's files had changed rightly refused to serve them, and then served them under the old name after a restore.

## Cause
The ledger's record of each name's files was in no backup.

## Fix
A backup has it. Every machine of a restore gets it before its anchor starts, so no gateway can record other files first.

## Cost
One more field in a backup.

## Test
`an_embedding_models_name_means_the_same_files_after_a_restore`
