# Bug 777: `--operator-key` loses to the settings file

## How it showed
An independent check of the operator's tools found it. `status` failed once the first key was revoked, even when given a good one.

## Cause
A secret and its `-file` flag were taken for two settings, so the file always won.

## Fix
They are one setting. A flag overrides the environment, and that overrides the file.

## Test
`an_operator_key_in_a_flag_overrides_the_environment_and_that_overrides_the_settings`
