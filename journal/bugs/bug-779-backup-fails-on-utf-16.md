# Bug 779: `backup` fails on settings in UTF-16

## How it showed
An independent check of the operator's tools found it. The services ran with the same file.

## Cause
`backup` read the settings only as UTF-8.

## Fix
It reads them as the services do.

## Test
`settings_in_utf_16_are_backed_up_and_restored`
