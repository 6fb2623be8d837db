# Bug 1758: `restore` ignored the recorded context and format of weights

## How it showed
An independent check of the operator's tools restored backups that had been made on a witness, on a directory's machine and in an outage. The same request and seed then gave another reply, with no warning.

## Cause
`restore` took only the format from the ledger's record, and everything else from one machine's settings. A directory has no record, and with none the command fell back on the format that `init` had written.

## The rule and the fix
The record decides (`setup/restore/recorded_model.rs`). The command sets the recorded context, if the settings would give another. It finds the recorded chat template by its digest, among the backup's files and the server's, and refuses if there is none.
It leaves out a template that never came into force. A backup on a directory's machine asks the default cells for the record.

A backup that no anchor has told says so, even if it carries over an earlier backup's record. A restore that must convert the model then asks for `--weights-format`, and the fallback is gone.

## Cost
Restoring safetensors from such a backup, or from one of release 0.3, needs that flag. A backup with no record at all still takes the context from its machine's settings, which is the only source there is.

## Tests
`a_restore_takes_the_context_and_the_template_from_the_ledgers_record` and `a_model_is_converted_only_to_a_format_that_the_ledger_has_told_the_backup`.
