# Bug 671: a backup with converted line ends is refused

## How it showed
An independent check of the operator's tools found it. `restore` called the file damaged.

## Cause
The checksum covered the added carriage returns.

## Fix
They are dropped before the check, since the JSON has none of its own.

## Test
`a_backup_is_read_after_a_copy_has_converted_its_line_ends_or_its_encoding`
